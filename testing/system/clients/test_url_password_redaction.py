"""A command must neither print nor store the password of a node URL."""

import pytest

from cluster import Cluster

PASSWORD = "test-password"


@pytest.mark.bug(825)
def test_url_password_is_not_disclosed():
    with Cluster() as cluster:
        result = cluster.try_command(
            "balance 1 --timeout=1", nodes=[f"http://user:{PASSWORD}@{cluster.api_addresses[0]}"]
        )
        stored_text = "".join(path.read_text() for path in cluster.directory.glob("state-a/**/nodes.json"))
        assert PASSWORD not in result.stdout + result.stderr + stored_text
