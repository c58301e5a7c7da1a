"""A reload must not replace a valid TLS certificate by one that has expired or is not valid yet."""

import time

import pytest

from cluster import Cluster
from regression import check_regression
from tls_api import TlsNode


@pytest.mark.bug(510)
@pytest.mark.parametrize("validity_hours", [(-48, -1), (12, 48)], ids=["expired", "not-yet-valid"])
def test_reload_keeps_the_valid_certificate(validity_hours):
    with Cluster() as cluster:
        cluster.start_network()
        node = TlsNode(cluster, 3)
        node.install_certificate(*validity_hours)
        time.sleep(4)
        status, body = node.send_request("/health/live")
        with check_regression():
            assert status == 200, body
