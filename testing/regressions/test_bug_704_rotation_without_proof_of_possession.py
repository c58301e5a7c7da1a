"""An operator must not be able to rotate its validator to a key of which it knows only the public part."""

from cluster import Cluster
from qledger import SecretKey
from regression import check_regression, mark_known_bug


@mark_known_bug(704)
def test_bug_704_rotation_needs_the_secret_key():
    with Cluster() as cluster:
        cluster.start_network()
        public_key = SecretKey.generate_key().public_key.hex()
        cluster.try_command(
            f"membership rotate 3 --validator-key={public_key} --operator-key=operators/3.key --output=rotation.json"
        )
        result = cluster.try_command("membership submit rotation.json --config=nodes/0/node.toml")
        with check_regression():
            assert result.returncode != 0, result.stdout
