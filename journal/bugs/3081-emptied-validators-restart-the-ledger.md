# Bug 3081: emptied validators start the ledger again beside their store

A model tester found it on c2c08686.

**How it showed.** Every validator started with an empty `data_dir` and its old configuration. All became `live` on a second history from the genesis, although their store held the first.

**Cause.** Such a start equalled that of a new network, because nothing listed the store before the first vote.

**Fix.** C33 and AR18 ended it: see [restore.md](../restore.md). The validators replay the store before they vote.

**Test.** `test_emptied_validators_replay_their_store`.
