# 3200: a read error deleted the files of an older checkpoint

**Found by** a model developer, by reading the code for [3045](3045-transient-read-error-deletes-history.md). It was not reproduced with real processes.

**Cause.** A start took `EIO` in a manifest for damage, and then deleted the parts that no other manifest named. The scrub deleted an older checkpoint after any read that parity could not repair,
although a mapping reports a failed read as zeros. Either can be the fallback for a damaged newest checkpoint, or the genesis state from which an audit starts.

**Fix.** A checkpoint with an unreadable manifest keeps every file that it can refer to. The scrub only stops serving a checkpoint, and a later one replaces it as usual.

**Tests.** `test_bug_3200_unreadable_manifest_of_the_older_checkpoint_keeps_its_parts`, and `the_scrub_withdraws_an_older_checkpoint_and_reports_the_newest`.

**Cost.** A damaged older checkpoint uses disk space until the next checkpoint.
