"""A header of an earlier incarnation is refused unless it is linked to the head, and proves no conflict (F11)."""

import pytest
from mock_network import MockChain, Network, Request

from qledger import ConflictError, Settled
from qledger.chain import VerifiedChain
from qledger.errors import NotAncestorError

BASE_HEIGHT = 6


def build_branch(block_count: int, *, has_accumulator: bool = True, transfer_number: int = 0) -> MockChain:
    """Branches with different values of `transfer_number` differ from block 1 on."""
    branch = MockChain()
    branch.has_accumulator = has_accumulator
    branch.append_block([branch.sign_transfer(transfer_number)])
    for _ in range(block_count - 1):
        branch.append_block()
    return branch


def insert_header(chain: VerifiedChain, source: MockChain, height: int, kept: MockChain) -> None:
    """`kept` supplies the proof of ancestry."""
    proof = kept.handle_request(Request("ancestry", {}, b""))
    chain.insert_certified(source.blocks[height], [proof])  # type: ignore[list-item]


def verify_chain(source: MockChain) -> VerifiedChain:
    chain = VerifiedChain(source.genesis)
    for transition in source.transitions:
        chain.append_transition(transition)
    insert_header(chain, source, len(source.blocks), source)
    return chain


@pytest.mark.bug(1985)
@pytest.mark.parametrize("cached_height", [None, 2, 3, 4])
def test_header_of_an_unnamed_branch_is_refused_without_a_conflict(cached_height: int | None) -> None:
    kept, discarded = build_branch(BASE_HEIGHT), build_branch(BASE_HEIGHT, transfer_number=1)
    kept.restart_chain()
    chain = verify_chain(kept)
    if cached_height:
        insert_header(chain, kept, cached_height, kept)
    for height in (3, BASE_HEIGHT):
        with pytest.raises(NotAncestorError, match=f"discarded block {height}"):
            insert_header(chain, discarded, height, kept)
        insert_header(chain, kept, height, kept)


@pytest.mark.bug(1985)
def test_transition_of_a_discarded_branch_is_refused_without_a_conflict() -> None:
    kept, discarded = build_branch(BASE_HEIGHT), build_branch(2, transfer_number=1)
    kept.restart_chain()
    discarded.rotate_keys()
    with pytest.raises(NotAncestorError, match="discarded block 3"):
        verify_chain(kept).append_transition(discarded.transitions[0])


def test_fork_in_the_latest_incarnation_is_a_conflict() -> None:
    first, second = build_branch(BASE_HEIGHT), build_branch(BASE_HEIGHT)
    for number, branch in enumerate((first, second), 1):
        branch.restart_chain()
        branch.append_block([branch.sign_transfer(number)])
    with pytest.raises(ConflictError):
        insert_header(verify_chain(first), second, BASE_HEIGHT + 2, first)


def test_without_the_accumulator_only_the_manifest_decides_between_two_headers() -> None:
    kept, discarded = (build_branch(BASE_HEIGHT, has_accumulator=False, transfer_number=number) for number in (0, 1))
    kept.restart_chain([discarded.blocks[4]])
    chain = verify_chain(kept)
    with pytest.raises(NotAncestorError, match="discarded block 4"):
        insert_header(chain, discarded, 4, kept)
    insert_header(chain, discarded, 2, kept)
    with pytest.raises(ConflictError):
        insert_header(chain, kept, 2, kept)


def test_stored_head_of_a_discarded_branch_is_a_conflict() -> None:
    kept, discarded = build_branch(BASE_HEIGHT), build_branch(BASE_HEIGHT, transfer_number=1)
    kept.restart_chain()
    with pytest.raises(ConflictError):
        verify_chain(kept).import_head([], discarded.blocks[BASE_HEIGHT], 0, ())


@pytest.mark.bug(1985)
def test_replayed_receipt_causes_failover(network: Network) -> None:
    kept, discarded = build_branch(2), build_branch(3, transfer_number=1)
    transaction = kept.sign_transfer(1)
    kept.append_block([transaction])
    kept.restart_chain()

    def replay_receipt(request: Request) -> object:
        return (discarded if request.body else kept).handle_request(request)

    outcome = network.create_client(replay_receipt, timeout_s=4).submit_transaction(transaction)
    assert not isinstance(outcome, Settled)
    outcome = network.create_client(replay_receipt, kept.handle_request).submit_transaction(transaction)
    assert isinstance(outcome, Settled) and outcome.receipt.height == 3
