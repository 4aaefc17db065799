# KB75: on Kubernetes a customer's request is now and then `unknown`

State: fixed

**Found by** `TestLarkspurOnKubernetes`, in about one run of twelve. The test was then weakened to accept it (KB84).
**How it showed.** In a run-up, a request from the load on a node had the peer `unknown`, and not `outside`.
**Cause.** A client at a node's address may be one of that node's pods, if a pod has a connection with the same port. An earlier fix [ruled that out](../peers.md#what-a-peer-is-called) where each of the pod's requests had a tag in its header. It never applied to gRPC: HTTP/2 writes its preface before any request, so a summary listed each such connection twice, once as having no headed request.
**How it was found.** No failed window had been kept, and 25 more windows of one run had no `unknown`. So a build printed every doubt of those windows with its reason. All came of shared ports, and the connections to gRPC Services had both entries. The guesses that it ruled out were a withheld tag, a relayed connection and a masqueraded port below 32768: none of those was in any window.
The chance that two ports meet was not staged on a real cluster, so that this is what the three failed runs met is inferred.
**Fix.** The agent joins the preface to the connection that it became, if no request in between lacked a tag. Calling every connection with no request yet "headed" would be simpler, and is unsound where a request's record names no descriptor.
A summary that ends between the preface and the first request still lists the two apart, as may have happened to the one connection of 89 that was so listed in a run after the fix. Before it, 88 of 104 were.
**Test.** `TestAConnectionIsHeadedUnlessARequestHadNoTag`. `TestLarkspurOnKubernetes` demands `outside` again.
**Cost.** None.
