# The chart and the example for Envoy failed in ways that their tests hid

State: mended. 0.3 has them.

**How it showed.** A reader compared the deployment's files with what Kubernetes, containerd and Envoy document, and replayed each case on real processes.

| what went wrong | cause | fix |
| --- | --- | --- |
| The sidecar was ready, and any application whose group is not 0 could not open the cache. | The agent set its new directory's mode to 0750, which cleared the set-group-id bit of the volume. The region then got the agent's own group. The tests' kubelet gave both containers the group 0. | A new directory keeps the bit that it inherits. That kubelet gives the application a group of its own. |
| A rolling update dropped checks. | The agent closes its port within 1 ms of SIGTERM, while the service still sends to it. | Every pod of the chart sleeps 5 s in `preStop`. The image has no shell, so that is the built-in action, which needs Kubernetes 1.30. A delay in the agent would slow every restart under systemd too. |
| With `path_prefix`, Envoy got a 404 and denied everybody. | It appends the client's path, and the agent had only exact paths. | The agent ignores what follows `forward-auth/`. The example uses `path_prefix`, which every release of Envoy has. |
| Envoy could send a request on a connection that the agent was closing. | Their idle times were 1 hour and 120 s. | The example closes after 60 s. |
| With no leader, an identity provider got no connection in place of the 429 that makes it retry. | Such a node fails `/readyz`, and the service `api` leads only to ready nodes. | The service `scim` leads to all nodes. To call such a node ready would let a rolling update or a drain go on while the majority is lost. |

**Test.** `new_directories_pass_on_the_group_of_a_volume_that_has_the_set_group_id_bit` and the new rows of `forward_auth_never_answers_from_the_grants_when_a_store_was_meant` failed without their fixes, as did the chart's test of the sidecar once its kubelet was mended. The first fix for `path_prefix` added only the routes, and real Envoy then got a 401: the rule that admits a proxy's `Host` knew only the exact paths too. The tests of `preStop`, of `scim` and of the idle time read settings, since no kubelet or kube-proxy runs in them.
