# Bug 3621: the history checker reports the correct `unknown` of a paused node

A model reviewer found it when it looked for [other gaps like bug 3610](../reviews/checker-and-used-references.md).

**How it showed** (measured). A node with its whole history answered `unknown` in 7 of 48 pauses under continuous resends. No recorded scenario has shown it, but each pauses nodes.

**Cause.** A search ends after 2 s, and that time runs during a pause. The API allows that answer, and the checker accepted it only after a lost disk or pruning.

**Fix,** as the reviewer proposed it. The checker also accepts it in an exchange of at least 2 s. Every order still needs a final outcome. It does not check the JSON answer's reason, which the reviewer also proposed.

**Test.** `test_unknown_may_follow_the_timeout_of_a_search`. **Cost:** a false `unknown` in such a long exchange now passes. Most submissions wait for their block, so that includes every one in a halt. The same rule for a lookup by reference has no test.
