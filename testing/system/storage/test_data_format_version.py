"""Release 04284e4 opens format versions 1 and 2, and would execute rule version 3 as version 2."""

import pytest

from cluster import Cluster


@pytest.mark.bug(870)
def test_data_directory_has_a_format_version_that_04284e4_refuses():
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        identity = (cluster.get_data_directory(0) / "format").read_bytes()
        assert int.from_bytes(identity[8:12], "little") > 2
