# A Kubernetes rollout stopped a second log node

**Found by** the independent tester of the deployment files, as two leads from reading the StatefulSet controller.

**How it showed.** With the API server and the StatefulSet controller of Kubernetes 1.34.3, and pod states that were set by hand:
`kubectl rollout restart statefulset/log` deleted `log-2` while `log-0` was not ready. That stops all writes.
The other lead, that `minReadySeconds` does not pace a rollout, did not show on that version within 3 s.

**Cause.** Under `podManagementPolicy: Parallel`, which the controllers need for their first start, a rolling update checks only the pods that it has
already replaced. Disruption budgets do not apply to it, and `kubectl apply` rolled all roles at once.

**Fix.** Every StatefulSet has the update strategy `OnDelete`. The operator deletes one pod after each `wait-healthy`, as on other machines, so
`minReadySeconds` is gone. In the same setup, `rollout restart` then deleted no pod, and a deleted pod returned.

**Attempt that failed.** With `updateStrategy: { type: OnDelete }` in the merge patch, the API server refused to apply the manifests over those of 0.6.0,
because the stored object has a defaulted `rollingUpdate`. A JSON patch now sets that to null. Both a first `apply` and one over the earlier manifests were accepted.

**Cost.** A change of the manifests takes effect only when the pods are deleted.

**Test.** `deploy/test` checks the strategy of every rendered StatefulSet.
