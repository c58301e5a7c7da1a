"""Exit status 4 means that a payment has settled, so a failed `receipt --output` must not give it for another order."""

import json

import pytest

from cluster import Cluster
from qledger import generate_reference
from regression import check_regression


@pytest.mark.bug(215)
def test_failed_output_does_not_claim_a_settlement():
    with Cluster() as cluster:
        cluster.start_network()
        hold, reference = "hold create --from=1 --to=2 --amount=300 --json --reference", generate_reference()
        outputs = {
            "rejected": cluster.run_command(f"transfer --from=1 --to=2 --amount={10**12} --json", expected_status=1),
            "open hold": cluster.run_command(hold, generate_reference()),
            "voided hold": cluster.run_command(hold, reference),
        }
        cluster.run_command(f"hold void {reference} --from=1")
        for name, output in outputs.items():
            result = cluster.try_command("receipt --output=/dev/full", json.loads(output)["id"])
            with check_regression():
                assert result.returncode not in (0, 4), name
