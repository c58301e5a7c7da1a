"""Each clause of the checker's own quorum rule fails alone. Recorded signatures cannot show that."""

import pytest

from qledger_history.certificates import list_failed_clauses

# (implementation, stake) by validator id: 62/20/11/7, with the first implementation in two validators.
VALIDATORS = [(0, 31), (0, 31), (1, 20), (2, 11), (3, 7)]
MEMBERSHIP = {
    "parameters": {"min_implementations": 3, "implementation_quorum": {"numerator": 2, "denominator": 3}},
    "implementations": ["flat", "sharded", "paged", "tree"],
    "validators": [{"entry": {"implementation": each, "stake": stake}} for each, stake in VALIDATORS],
}


@pytest.mark.parametrize(
    ("attested_by_voter", "declarations", "expected"),
    [
        ({0: 0b1, 1: 0b1, 2: 0b10, 3: 0b100, 4: 0b1000}, {}, []),
        ({2: 0b10, 3: 0b100, 4: 0b1000}, {}, ["Q1", "Q3"]),
        ({2: 0b11, 3: 0b101, 4: 0b1001}, {}, ["Q1"]),
        ({0: 0b11, 1: 0b11, 2: 0b10}, {}, ["Q2"]),
        ({0: 0b1, 1: 0b1, 2: 0b10, 3: 0b100}, {}, ["Q3"]),
        ({0: 0b11, 1: 0b1, 2: 0b10, 3: 0b100}, {}, []),
        ({0: 0b1, 1: 0b1000, 2: 0b10}, {1: 3}, []),
    ],
)
def test_failed_clauses(attested_by_voter: dict[int, int], declarations: dict[int, int], expected: list[str]) -> None:
    endorsements = [
        {
            "validator": voter,
            "attested": attested,
            "declaration": {"content": {"implementation": declarations[voter], "sequence": 1}}
            if voter in declarations
            else None,
        }
        for voter, attested in attested_by_voter.items()
    ]
    assert list_failed_clauses(MEMBERSHIP, endorsements) == expected


@pytest.mark.parametrize(("other_voters", "expected"), [([2, 3, 4], []), ([2, 3], ["Q1", "Q2", "Q3"])])
def test_standing_vote_needs_three_other_implementations(other_voters: list[int], expected: list[str]) -> None:
    standing = {"content": {"implementation": 3, "sequence": 0}}
    endorsements = [
        {"validator": voter, "attested": 0b1111, "declaration": standing if voter == 1 else None}
        for voter in [1, *other_voters]
    ]
    assert list_failed_clauses(MEMBERSHIP, endorsements) == expected
