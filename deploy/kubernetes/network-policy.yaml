# The monitor port has no key, so only Prometheus may reach it. No policy applies to the kubelet's probes.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: { name: nodes }
spec:
  podSelector: { matchLabels: { app.kubernetes.io/name: tidemark } }
  policyTypes: [Ingress]
  ingress:
    # The RPC port requires a node's certificate, and the API requires a key.
    - ports: [{ port: 7600 }, { port: 7700 }]
    - ports: [{ port: 7800 }]
      from:
        # Edit: the namespace of your Prometheus.
        - namespaceSelector: { matchLabels: { kubernetes.io/metadata.name: monitoring } }
