"""An operator must not be able to rotate its validator to a key of which it knows only the public part."""

from cluster import Cluster
from qledger import SecretKey
from regression import check_regression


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
            assert "not signed by its new key" in result.stderr


def test_bug_704_operator_key_and_validator_key_sign_separately():
    with Cluster() as cluster:
        cluster.start_network()
        public_key = cluster.run_command("key generate nodes/3/next.key")
        cluster.run_command(
            f"membership rotate 3 --validator-key={public_key} --operator-key=operators/3.key --output=rotation.json"
        )
        prove = "membership prove rotation.json --validator-key"
        cluster.run_command(f"{prove}=nodes/3/validator.key", nodes=[], expected_status=1)
        cluster.run_command(f"{prove}=nodes/3/next.key", nodes=[])
        cluster.run_command("membership submit rotation.json --config=nodes/0/node.toml")
        cluster.restart_node(3, {"key_path": "next.key"})
        cluster.wait_until_voting(3)
