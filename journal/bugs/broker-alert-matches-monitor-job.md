# TidemarkBrokerDown fired for other nodes

**Found by** the independent tester of the deployment files, as a lead. With the monitor ports in a job such as `tidemark-nodes`, any stopped node
raised the critical alert for a broker.

**Cause.** The rule selected jobs by the pattern `tidemark.*` alone. An exact name would have silenced the alert for users with one job for each cluster.

**Fix.** The rule omits each job that has exported `tidemark_node_ready` in the last day. Only monitor ports have that metric.

**Cost.** None. A job whose monitor ports have all been down for a day still raises the alert.

**Test.** "Only the API port of a broker fires TidemarkBrokerDown" in `deploy/prometheus/alerts-test.yml`.
