# Bug 1087: a pause of under half of a short timeout lets the first answer decide

Found by a model tester. It is a regression from the fix of bug 1053.

**How it showed.** A new client listed a history of former keys and two slow honest nodes. With a timeout of 3 s and a pause of 1.3 s, it reported the false balance (M75).

**Cause.** The answers counted at the timeout if the client had run for half of it, although the pause had taken the time that the honest nodes needed.

**Fix.** They count only once it has run for the whole timeout, which pauses extend by up to 2 s. After longer pauses the request fails. Failing after any pause would reopen bug 1053.

**Test.** `test_pause_within_a_short_timeout_gives_no_false_balance` (extended).

**Cost** (counted). A paused call can end up to 2 s later.
