apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: log }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app.kubernetes.io/component: log } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: keyword }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app.kubernetes.io/component: keyword } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: vector }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app.kubernetes.io/component: vector } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: broker }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app.kubernetes.io/component: broker } }
