"""The quorum rule (Q1 to Q3) and certificate validity (C1 to C3) of spec/consensus.md."""

from collections import Counter
from fractions import Fraction

from .encoding import encode_value, verify_signature
from .history import Json

PRECOMMIT = 1
VALUE_CHOICE = 2
MIN_IMPLEMENTATION_SHARE = Fraction(2, 100)


def build_genesis_membership(genesis: Json) -> Json:
    counters = ["declaration_sequence", "rotation_count", "has_double_proposal", "has_double_vote", "pardoned_height"]
    validators = [{"entry": entry, "former_keys": [], **dict.fromkeys(counters, 0)} for entry in genesis["validators"]]
    shared = {name: genesis.get(name) for name in ("parameters", "implementations", "rules")}
    return {"epoch": 0, "change_count": 0, "validators": validators, **shared}


def get_voter_implementation(membership: Json, endorsement: Json) -> int:
    """C1."""
    declaration = endorsement["declaration"]
    source = declaration["content"] if declaration else membership["validators"][endorsement["validator"]]["entry"]
    return int(source["implementation"])


def is_standing(endorsement: Json) -> bool:
    return bool(endorsement["declaration"]) and endorsement["declaration"]["content"]["sequence"] == 0


def list_counted_endorsements(membership: Json, endorsements: list[Json]) -> list[Json]:
    """SW1."""
    entries, parameters = [validator["entry"] for validator in membership["validators"]], membership["parameters"]
    registered_stake: Counter[int] = Counter()
    voted_stake: Counter[int] = Counter()
    for entry in entries:
        registered_stake[entry["implementation"]] += entry["stake"]
    for endorsement in endorsements:
        entry = entries[endorsement["validator"]]
        if (
            not is_standing(endorsement)
            and get_voter_implementation(membership, endorsement) == entry["implementation"]
        ):
            voted_stake[entry["implementation"]] += entry["stake"]
    own_share = Fraction(**parameters["implementation_quorum"])
    min_stake = MIN_IMPLEMENTATION_SHARE * registered_stake.total()
    agreeing = {key for key, stake in voted_stake.items() if stake >= max(own_share * registered_stake[key], min_stake)}
    required_count = max(3, parameters["min_implementations"])
    return [
        endorsement
        for endorsement in endorsements
        if not is_standing(endorsement)
        or len(agreeing - {entries[endorsement["validator"]]["implementation"]}) >= required_count
    ]


def list_failed_clauses(membership: Json, endorsements: list[Json]) -> list[str]:
    """`endorsements` must be of distinct, registered validators."""
    endorsements = list_counted_endorsements(membership, endorsements)
    endorsement_by_validator = {endorsement["validator"]: endorsement for endorsement in endorsements}
    registered_stake: Counter[int] = Counter()
    voted_stake: Counter[int] = Counter()
    stake_by_attested_set: Counter[int] = Counter()
    for validator_id, validator in enumerate(membership["validators"]):
        stake, implementation = validator["entry"]["stake"], validator["entry"]["implementation"]
        if endorsement := endorsement_by_validator.get(validator_id):
            implementation = get_voter_implementation(membership, endorsement)
            voted_stake[implementation] += stake
            stake_by_attested_set[endorsement["attested"]] += stake
        registered_stake[implementation] += stake

    total_stake, parameters = registered_stake.total(), membership["parameters"]
    own_share = Fraction(**parameters["implementation_quorum"])
    agreeing_count = sum(
        stake >= own_share * registered_stake[implementation] and stake >= MIN_IMPLEMENTATION_SHARE * total_stake
        for implementation, stake in voted_stake.items()
    )
    least_independent_stake = min(
        sum(stake for attested, stake in stake_by_attested_set.items() if attested & ~(1 << implementation))
        for implementation in range(len(membership["implementations"]))
    )
    clauses = {
        "Q1": 3 * voted_stake.total() > 2 * total_stake,
        "Q2": agreeing_count >= parameters["min_implementations"],
        "Q3": 3 * least_independent_stake >= total_stake,
    }
    return [name for name, holds in clauses.items() if not holds]


def find_vote_defect(chain_id: bytes, membership: Json, certificate: Json, endorsement: Json) -> str | None:
    """C2."""
    validator_id, attested = endorsement["validator"], endorsement["attested"]
    if validator_id >= len(membership["validators"]) or membership["validators"][validator_id]["entry"]["stake"] == 0:
        return "is not active"
    validator, implementation_count = membership["validators"][validator_id], len(membership["implementations"])
    if attested >> implementation_count or not attested >> get_voter_implementation(membership, endorsement) & 1:
        return f"attests the set {attested:#b}, which lacks its own implementation or has an unregistered one"
    if declaration := endorsement["declaration"]:
        content = declaration["content"]
        if content["validator"] != validator_id or 0 < content["sequence"] <= validator["declaration_sequence"]:
            return f"carries the foreign or stale declaration {content}"
        key, signature = bytes.fromhex(validator["entry"]["operator_key"]), bytes.fromhex(declaration["signature"])
        if not verify_signature(key, signature, b"qledger-declaration", chain_id, encode_value("Declaration", content)):
            return "carries a declaration that its operator did not sign"
    vote = encode_value("ValueVote", {**certificate, **endorsement, "phase": PRECOMMIT, "choice": VALUE_CHOICE})
    key, signature = bytes.fromhex(validator["entry"]["key"]), bytes.fromhex(endorsement["signature"])
    return None if verify_signature(key, signature, b"qledger-vote", chain_id, vote) else "has an invalid signature"


def find_certificate_defect(chain_id: bytes, membership: Json, certificate: Json) -> str | None:
    """C3. Return None if `certificate` finalizes its value."""
    if certificate["phase"] != "precommit":
        return f"phase is {certificate['phase']}, expected precommit"
    validator_ids = [endorsement["validator"] for endorsement in certificate["endorsements"]]
    if validator_ids != sorted(set(validator_ids)):
        return f"validators {validator_ids} are not strictly ascending"
    for endorsement in certificate["endorsements"]:
        if defect := find_vote_defect(chain_id, membership, certificate, endorsement):
            return f"validator {endorsement['validator']} {defect}"
    failed_clauses = list_failed_clauses(membership, certificate["endorsements"])
    return f"validators {validator_ids} fail {failed_clauses}" if failed_clauses else None
