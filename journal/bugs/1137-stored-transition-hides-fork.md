# Bug 1137: a survey that times out after a transition hides a fork from the next process

It is the remaining case of [bug 1085](1085-slow-node-hides-fork.md). A model tester reproduced it.

**How it shows** (measured, with the command and the SDK). A client has stored a head of one branch. The other branch has two transitions above that height. A node serves the first one and then stalls, so the read fails.
The next process reads from an intact node of the other branch, and reports no conflict. Without the failed read it reports one. The test's proxy shortens the page; an honest node's page has 16 transitions.

**Cause** (by reading). A survey that times out stores its last verified transition as the head (K3). Only the process remembers that the previous head is not yet compared.

**Fix.** With [bug 1129](1129-failed-survey-hides-fork.md), both libraries store the previous head as uncompared before they replace it, and later surveys compare it (K3).

**Cost** (counted). One synced file after such a timeout.

**Test.** `testing/system/light_client/test_fork_detection_after_failed_survey.py`.
