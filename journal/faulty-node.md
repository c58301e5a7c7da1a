# Bugs in every node

## The problem

The [guard](guard.md) and the [second verifier](two-verifiers.md) exist to stop one bug that every validator has. The first `faulty-node` scenario seeded ten such bugs. It lacked a forged signature, the recovery and restart defects,
and bugs from a model that had not read the guard. The simulator ran no guard, so no test combined the replica, the gate and a power loss.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Builds | One patched build, in which a file selects the bug. It links the main build's dependencies, and compiles the project's crates at opt-level 1 | One build per bug, as for `testing/defects`: 29 builds of the whole node |
| Recovery and restart defects | A coordinator scripts the requests and the lost records of four real signer processes. Each script has under 15 lines | Random faults under load. These defects need a loss in a round or height that no peer has reached. The first version assumed that only the model check finds such schedules, which was wrong |
| The guard in the simulator | Guard processes behind the production gate, through a trait that `testing/guard` implements. Without it, 12 seeds have their earlier event digests | The guard in the simulator's process: its only documented interface is its frames |

## Results

Measured by `testing/guard/run-faulty-node`, with 4 validators. Every guarded run kept all promises, and the chain then resumed with the fixed program.

| Bug in every node | Without the checks | With them, the alert names |
|---|---|---|
| The first or the second verifier accepts any transaction signature | A forged transfer settles | A disagreement of the verifiers. Every node refuses the transfer, and the chain continues |
| The last batch is not executed | A wrong result is final | `input` |
| A header doubles a stake | It is final | `header` |
| Certificates' signatures are not verified | A fork | `certificate` |
| The signer ignores its lock | A fork | `lock` |
| The signer ignores its earlier choice | Two conflicting votes | `equivocation` |
| A vote attests executors that did not run | Blocks are final without Q3 | `attested` |
| An executor gets a wrong state, and its root is not compared | **No broken promise**: a halt, probably by the node's own check (V26). The script omits this run | `parent_root`. The refused executors restart, so the chain continues |
| `q1-alone`, `q2-dropped`, `q3-dropped` | Invalid certificates are final | `certificate` |
| `signer-precommit-unverified` | A fork | `certificate` |
| `signer-unlocks-by-older-quorum` | A fork | `lock` |
| `signer-rejoins-too-early`, `restart-without-manifest` | A fork | `recovery` |
| `restart-unapproved` | A fork | `restart` |
| `abstention-skipped`, `restart-repeated`, `restart-completes-any-record` | A fork | `request`, with both statuses |
| `signer-next-round-stays-open`, `signer-next-height-stays-open`, `restart-incarnation-unsigned` | Two conflicting votes | `request`, with both statuses or messages |
| `vote-before-sync` | Two conflicting votes | **No alert.** The merge restores the vote, as after a power loss |

The signer's bugs run in `qledger signer`, with the coordinator as the node, so their alert is that signer's log line. The forged transfer arrives through the API. `test_faulty_verifier.py` also forces one into a lane.

### Five new bugs

A model chose them from `spec/` and the node's code. It had not read the guard or the second verifier, and it fixed the list before the first run. It expected the last one to get through.

| Bug | Without the checks | With them |
|---|---|---|
| `approval-counted-twice`: one operator's repeated approval makes a supermajority | The 7% operator names the issuer | A halt at `header` |
| `rotation-unsigned`: a rotation's signature is not checked | That operator changes another validator's address | A halt at `header` |
| `parent-unchecked`: the signer precommits a block with another parent | A fork | `certificate` |
| `lock-not-stored`: the signer's file omits the lock | A fork after a restart | No fork, and **no alert**: the merge restores the lock |
| `bulk-key-unchecked`: a bulk's rows may have different keys | A forged transfer settles | **The same, without an alert.** Since U14 has step 4, a halt at `input` |

The two verifiers share the function that lists the signed messages, so they protect only against a bug in curve arithmetic or SHA-512. The guard got its rule for a bulk's keys after this result,
so the honest score is four of five, of which three raised an alert. That rule closes this bug and not its class: only a guard that verifies every signature would, at about half of the peak rate.
After the halt, the scenario deletes each `signature-verifier` file, because an ordinary start does not check the stored batches again (SV4).

### The simulator

Measured, with seeds 0 to 299 and at most 32 validators: the signer and the guard agreed on 259,863 requests, and no seed violated a property. That took 13 minutes of CPU time on a saturated machine, mostly in the kernel, so CI does not run it.
The committed version has no limit on the validators, and agreed on 93,106 requests in seeds 0 to 99. With `signer-next-round-stays-open`, each of 8 seeds found a disagreement. The extended faults were not run.

## What went wrong

- `restart-repeated` was stopped without an alert, although the statuses differed. That was [bug 2010](bugs/2010-merge-hides-a-guard-refusal.md).
- The scenario read each signer's log once. Another thread writes that log, so 2 of about 15 runs under load missed the line. It now waits for it.
- One unguarded run of `wrong-membership` halted instead of finalizing a wrong header. The bug had become active before a lagging node checked an earlier block. It now applies only to blocks with a later time.
