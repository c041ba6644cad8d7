# Gives each pod its name. Nodes must reach each other before they are ready.
apiVersion: v1
kind: Service
metadata: { name: nodes }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: tidemark }
  ports:
    - { name: rpc, port: 7600 }
    - { name: monitor, port: 7800 }
---
apiVersion: v1
kind: Service
metadata: { name: api }
spec:
  selector: { app.kubernetes.io/name: tidemark, app.kubernetes.io/component: broker }
  ports:
    - { name: https, port: 7700 }
