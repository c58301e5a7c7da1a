# Bug 1982: `restart propose` accepts a truncated backup

A model tester found it.

**How it showed** (measured). The last block segment of a `node backup` was truncated, as by an interrupted copy. With that backup as `--source`, the command printed only `KEPT as the base`, and wrote a manifest. The intact backup showed a discarded payment.

**Cause.** A backup is read like a data directory, where truncation looks like a torn write ([1580](1580-damaged-store-hides-later-blocks.md)). Its `backup.json` has the height and the checksums, but is not read.

**Fix.** A backup counts as damaged if its head is below the height in `backup.json`, or if that file is missing or damaged. The checksums of older files do not matter for the head, so they are not read.

**Test.** `test_bug_1982_*` in `testing/system/recovery/test_proposal_finds_every_head.py`.
