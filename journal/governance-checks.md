# Where a change is checked

Model-written. All failures were reproduced on d329190.

## Problem

- With the 7% validator down, adding a 5.7% validator whose node was not running halted finality, and no block could record its removal.
- An issuer account that did not exist was accepted, and the next account to be opened got that id.
- Proposers withheld an admitted upgrade while a needed validator was away, and it kept the pool's only slot for changes.
- A replica that started after its sessions never received its peers' `RuleSupport`, and refused upgrades for good.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who checks readiness | Proposers, as before | A faulty proposer skips the check, and an honest one parks the change |
| | Voters too | Their views differ, so rounds fail, and the change is still parked |
| | **The approving command and the receiving node** | Chosen. The supermajority's signatures are the only thing that a faulty node cannot bypass |
| Competing changes | Replace the pending one | Two peers that repeat two changes would replace each other's for ever, with a sync each time |
| | **Keep 8, and propose the latest** | Chosen. A repetition is a no-op |
| Early messages | Queue them | A state sync takes minutes, and it replaces a replica that has already consumed them |
| | Close the sessions | A second handshake with every peer at each start |
| | **Ask peers to resend (N20)** | Chosen. One byte per peer, and it covers both cases |

A rotation is not checked: the new key cannot run before it is recorded, so the largest validator could never rotate.

## What one operator can void

A rotation names a public key without proof of possession, and the new operator key had to be no validator's. So the holder of a stolen key
could rotate to it and void the replacement, 64 times per validator. Honest proposers helped: they applied rotations and declarations first.
Both were reproduced on one replica.

| Option | Verdict |
|---|---|
| Check for a validator key at admission | The thief then blocks the admission |
| **Check it only in `membership propose`, before the key is disclosed** | Chosen. Dropping a condition of validity keeps stored blocks valid |
| **Propose changes before declarations and rotations** | Chosen too. Evidence stays first, so that `unjail` pardons nothing unrecorded |
| Proof of possession in a rotation | It would also protect the key of a joining validator and of another's rotation. But `rotate --validator-key` is documented to take a public key |

So an operator can still take a new validator key that it learns in advance. That stops its own validator, is on chain, and cannot prevent its removal.

## The budget of all peers

33 of 100 validators that sent forged certificates caused 52,800 signature checks a second, and none was reported (measured, one replica).

A total of the estimated costs does not work: 320 honest peers that repeat one certificate are charged 82,000 units, and cause no check.
So N22 counts real checks, and past the total refuses only peers above an equal share.

Counting every unverifiable certificate as invalid would stop an honest bisection, which can send more than 8 in a second. After four, only
the first conflict is verified.

## Former keys

One validator could use up the 1,024 checks a second against former keys. The membership does not say when a key was replaced, and
reading that height's membership costs 200 KB at 320 validators. But the stored proposal is authentic, and a key is in use at consecutive
heights. So the node searches only for the stored proposal's key, once per key, and checks the received proposal against that.
