# An outage of one lane or partition removed every broker from a load balancer

`vector_outage_removes_all_brokers`. **Found by** the independent tester of the answers and brokers, who evaluated the Kubernetes manifest's probe against real processes.

**Symptom.** With both vector readers down, every broker failed `/readyz`. The Service then had no endpoint for the keyword searches, gets and writes that the brokers still answered.

**Cause.** `/readyz` needs a fresh replica of every partition in both lanes. That is the cluster's state, but the manifest and the manual routed by it.

**Fix.** Both now use `/readyz?scope=broker`. It fails while the broker starts or stops, cannot prove freshness, or reaches no fresh replica at all. A broker that starts during an outage takes clients after 60 s,
and its later warm-up does not remove it again. Plain `/readyz` is unchanged, because `wait-healthy`, `cluster up` and users' scripts wait for it.

**Cost.** A broker that is cut off from only some readers stays in the load balancer, because it cannot tell that from their outage. Operators must change their own load balancer's path.

**Tests.** `HttpApiTest.staysInALoadBalancerUntilItIsCutOff` and `ReadinessTest`.
