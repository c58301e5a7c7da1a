# Bug 839: A joiner with an archive store and `archive = false` downloads the whole history

**Open.** A model tester found it on 3a4ee6e.

**How it showed.** A node with the genesis checkpoint, an empty disk and an empty store joins by state sync. It fetches and uploads 800 blocks that are three days old (3 of 3 joins). It is a remaining case of bug 321.

**Cause** (by reading). It stores the first blocks during its state sync, and archives them. `list_required_gaps` then starts at the first archived height.

**Suggested fix.** Upload no block below the recorded start of the history, or delete those blocks when the synced state is installed.

**Test.** None yet.
