# The documented Kubernetes upgrade stopped all added readers

**Found by** the independent tester of the clients (`apply_removes_scaled_readers`), with a real API server. After `kubectl scale` to 4 readers, the upgrade's `kubectl apply` set the count to 2 again.

**Cause.** The count had two owners: the manifest, and the manual's `kubectl scale`.

**Fix.** The manual changes counts only in `nodes.yaml`, and tells those who have scaled to copy their counts first. The script performs the former steps, so it needs what the fix removes.

**Rejected, by reasoning.** Without `replicas` in the manifest, the first `apply` over one of 0.6.0 would reset every StatefulSet to one pod.

**Cost.** None.

**Test.** `deploy/test` fails if both set the count, as they did.
