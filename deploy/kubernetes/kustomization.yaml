# One cluster in the namespace `tidemark`. docs/kubernetes.md has the steps, and what has been checked.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tidemark
resources: [services.yaml, nodes.yaml, disruption-budgets.yaml, network-policy.yaml]
patches:
  - path: node-patch.yaml
    target: { kind: StatefulSet }
  # A rolling update ignores the disruption budgets: it stops log-2 while log-0 is down, and all roles at once.
  # An existing StatefulSet accepts the change only with the null, which a strategic merge patch would remove.
  - patch: '[{"op": "add", "path": "/spec/updateStrategy", "value": {"type": "OnDelete", "rollingUpdate": null}}]'
    target: { kind: StatefulSet }
images:
  # Edit: the image that you built from deploy/Dockerfile.
  - { name: tidemark, newName: registry.example/tidemark, newTag: 0.7.0 }
configMapGenerator:
  - name: tidemark-cluster
    # A change must not restart all roles at once.
    options: { disableNameSuffixHash: true }
    literals:
      # Edit: the store, and the partition count, which the controllers read once.
      - OBJECT_STORE=s3://tidemark/production
      - PARTITION_COUNT=8
      - CLUSTER_DOMAIN=cluster.local
