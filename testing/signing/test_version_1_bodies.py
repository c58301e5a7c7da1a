"""Tries to get a second debit or a wrong outcome for an order that was signed under rule version 1."""

import subprocess
from pathlib import Path

import httpx

from devnet_process import find_program, wait_until
from faulty_nodes import PRUNED_INDEX
from signing_scenario import Scenario
from test_signing_paths import advance_cases, run_scenario
from version_1_bodies import list_version_1_cases, resume_interrupted_copy, resume_unsent_journal


def upgrade_to_version_2(scenario: Scenario) -> None:
    upgrade = [str(find_program("qledger")), "upgrade", "--rule-version=2", f"--devnet={scenario.devnet.directory}"]
    wait_until(lambda: subprocess.run(upgrade).returncode == 0)
    height = scenario.client.get_latest_header().height
    wait_until(lambda: scenario.client.get_latest_header().height > height + 2)


def test_no_body_of_version_1_pays_or_misstates_a_retried_order(tmp_path: Path) -> None:
    with run_scenario(tmp_path, "--rule-version=1") as scenario:
        cases = list_version_1_cases(scenario)
        failures = advance_cases(cases, 16)
        upgrade_to_version_2(scenario)
        failures += advance_cases(cases, 8)
        height = scenario.client.get_latest_header().height
        url = f"{scenario.devnet.urls[PRUNED_INDEX]}/v1/accounts/0/payments/{'1' * 32}"
        wait_until(lambda: httpx.get(url, trust_env=False, timeout=60).json().get("known_from", 0) > height, 180)
        failures += advance_cases(cases, len(cases))
    assert not failures, "\n".join(failures)


def test_stale_journal_pays_once_if_no_transfer_of_version_1_follows_the_expiry(tmp_path: Path) -> None:
    """Any such transfer stops a stale copy (K23), so the case that settles one runs last."""
    with run_scenario(tmp_path, "--rule-version=1") as scenario:
        cases = [resume_unsent_journal(scenario, "stale journal"), resume_interrupted_copy(scenario)]
        failures = advance_cases(cases, 1)
        upgrade_to_version_2(scenario)
        failures += advance_cases(cases, 1)
    assert not failures, "\n".join(failures)
