"""`send_group` must not return `Expired` while a signed copy of the group can still settle."""

import pytest

from cluster import Cluster
from cluster_clients import create_client, open_account
from proxies import is_submission, start_http_proxy
from qledger import Expired, Group, Leg, generate_reference
from regression import check_regression


@pytest.mark.bug(212)
def test_group_is_not_expired_while_a_copy_can_settle():
    def drop_early_submission(path, body, forward):
        return None if is_submission(path, body) and cluster.get_status(0, "floor_ms") <= created_ms else forward(0)

    with Cluster("--max-lifetime-ms=16000", interval_ms=100) as cluster:
        cluster.start_network()
        sender, other_client = open_account(cluster), create_client(cluster)
        group = Group(generate_reference(), [Leg(sender.id, 7, 500)])
        legs = other_client.sign_group(sender.key, group, other_client.prepare_group(group))
        created_ms = legs[0].decode_order().created_ms
        first = create_client(cluster, [start_http_proxy(cluster, drop_early_submission)]).send_group(sender.key, group)
        second = other_client.submit_transactions(legs)
        with check_regression():
            assert (type(first[0]), type(second[0])) == (Expired, Expired)
