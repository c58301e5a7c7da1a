# Bug 1890: the colluding validators of `majority-collusion` cannot vote

**How it showed** (measured). The scenario finalized no block.

**Cause.** A colluder runs `flat` in place of its registered executor. Its own block guard correctly refused that attestation (U15), so the colluder had no prevote to forge.

| Option | Verdict |
|---|---|
| Forge the attestations' tags | Rejected. It needs more test code for the same votes |
| **The colluder's interceptor omits the guard's approval** | Chosen. A Byzantine validator controls its guard. The production node has no such setting |

**Test.** Both cases of `majority-collusion`, with unchanged assertions.
