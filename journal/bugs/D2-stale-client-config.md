# D2: a client whose config lacks a cluster seals without it

State: fixed

**How it showed.** With a config from before a cluster was added, `pull` gave a sealed window without that cluster, and `windows` stored the seal for everyone.
**Cause.** A reader judged only the clusters in its own config.
**Fix.** Every call lists the caller's clusters. A recorder refuses a client that lacks one which is in its own config, or whose recorders have called it within a minute. A reader also refuses when a manifest, live or archived, knows hosts of a cluster that it lacks. Clients no longer store seals (S6).
**Test.** `TestAClientWhoseConfigLacksAClusterIsRefused` and `TestEnvelopesAreChecked` in `recorder`, `TestAClusterThatOnlyTheManifestsKnowIsNotLeftOut` in `catalog`
**Cost.** Availability (reasoned): once a cluster is added, clients and monitors need the new config, even for older windows. Injectors do not.
**Checked.** Taking a cluster out again [stopped every reader](N-cluster-taken-out.md), and a recorder with an old config [sealed without the new cluster](N-seal-without-a-cluster.md). Both are fixed.
