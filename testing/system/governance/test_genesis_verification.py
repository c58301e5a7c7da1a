"""`genesis verify` must show the rules, and refuse an authority that no operator approved."""

import pytest

from cluster import Cluster


@pytest.mark.bug(805)
@pytest.mark.parametrize("change", [{"issuer": 0}, {"members": [{"name": "bank", "account": 1, "account_quota": 1}]}])
def test_genesis_with_an_authority_is_refused(change):
    with Cluster() as cluster:
        original_output = cluster.run_command("genesis verify")
        cluster.genesis["rules"] |= change
        cluster.write_genesis()
        result = cluster.try_command("genesis verify")
        assert result.returncode == 1 and "names an issuer or a member" in result.stderr
        assert "rule version" in original_output and "a block every 200 ms" in original_output
