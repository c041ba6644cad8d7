# One StatefulSet for each role; node-patch.yaml completes them. A node sizes its heap and threads from its limits.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: log }
spec:
  replicas: 3 # Always 3: these are the controllers.
  selector: { matchLabels: { app.kubernetes.io/component: log } }
  template:
    metadata: { labels: { app.kubernetes.io/component: log } }
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchLabels: { app.kubernetes.io/component: log } }
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: topology.kubernetes.io/zone
                labelSelector: { matchLabels: { app.kubernetes.io/component: log } }
      containers:
        - name: node
          env: [{ name: ROLES, value: "controller,log" }]
          resources: { requests: { cpu: "2", memory: 4Gi }, limits: { cpu: "2", memory: 4Gi } }
          readinessProbe: { httpGet: { path: /readyz, port: monitor }, periodSeconds: 2, timeoutSeconds: 2 }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 50Gi } } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: indexer }
spec:
  replicas: 1
  selector: { matchLabels: { app.kubernetes.io/component: indexer } }
  template:
    metadata: { labels: { app.kubernetes.io/component: indexer } }
    spec:
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector: { matchLabels: { app.kubernetes.io/component: indexer } }
      containers:
        - name: node
          env: [{ name: ROLES, value: "indexer" }]
          resources: { requests: { cpu: "2", memory: 8Gi }, limits: { cpu: "2", memory: 8Gi } }
          readinessProbe: { httpGet: { path: /readyz, port: monitor }, periodSeconds: 2, timeoutSeconds: 2 }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 100Gi } } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: keyword }
spec:
  replicas: 2
  selector: { matchLabels: { app.kubernetes.io/component: keyword } }
  template:
    metadata: { labels: { app.kubernetes.io/component: keyword } }
    spec:
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector: { matchLabels: { app.kubernetes.io/component: keyword } }
      containers:
        - name: node
          env: [{ name: ROLES, value: "keyword-reader" }]
          resources: { requests: { cpu: "4", memory: 8Gi }, limits: { cpu: "4", memory: 8Gi } }
          readinessProbe: { httpGet: { path: /readyz, port: monitor }, periodSeconds: 2, timeoutSeconds: 2 }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 100Gi } } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: vector }
spec:
  replicas: 2
  selector: { matchLabels: { app.kubernetes.io/component: vector } }
  template:
    metadata: { labels: { app.kubernetes.io/component: vector } }
    spec:
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector: { matchLabels: { app.kubernetes.io/component: vector } }
      containers:
        - name: node
          env: [{ name: ROLES, value: "vector-reader" }]
          resources: { requests: { cpu: "4", memory: 8Gi }, limits: { cpu: "4", memory: 8Gi } }
          readinessProbe: { httpGet: { path: /readyz, port: monitor }, periodSeconds: 2, timeoutSeconds: 2 }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 100Gi } } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: broker }
spec:
  replicas: 2
  selector: { matchLabels: { app.kubernetes.io/component: broker } }
  template:
    metadata: { labels: { app.kubernetes.io/component: broker } }
    spec:
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector: { matchLabels: { app.kubernetes.io/component: broker } }
      containers:
        - name: node
          env: [{ name: ROLES, value: "broker" }]
          resources: { requests: { cpu: "2", memory: 4Gi }, limits: { cpu: "2", memory: 4Gi } }
          ports: [{ name: https, containerPort: 7700 }]
          readinessProbe:
            httpGet: { path: "/readyz?scope=broker", port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
          # The Service must have removed the pod before it stops listening.
          lifecycle: { preStop: { exec: { command: [sleep, "5"] } } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 5Gi } } }
