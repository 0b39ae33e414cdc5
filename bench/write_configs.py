"""Writes the certificates and configuration files of a cluster on separate machines.

Hosts are assigned in turn to east, west and europe. Copy the output directory to each host, and run
`tidemark serve --config DIRECTORY/HOST.toml` there. Then run `DIRECTORY/init.sh [BINARY]` once, on any
machine. `credentials.sh` has the variables that clients need.
"""

import argparse
import hmac
import json
import shutil
import subprocess
from pathlib import Path

REGIONS = ["east", "west", "europe"]


def format_member(index: int, host: str, cql_port: int) -> str:
    return f"""
[[cluster.members]]
node_id = {index + 1}
region = "{REGIONS[index % len(REGIONS)]}"
cql_address = "{host}:{cql_port}"
peer_address = "{host}:{cql_port + 1}"
admin_address = "{host}:{cql_port + 2}"
"""


def format_config(
    hosts: list[str],
    index: int,
    *,
    data_directory: str,
    cql_port: int,
    password: str,
    token: str,
    initial_format: int | None,
    extra_keys: list[str],
) -> str:
    format_key = f"initial_format = {initial_format}\n" if initial_format else ""
    members = "".join(format_member(member_index, host, cql_port) for member_index, host in enumerate(hosts))
    host, extra_lines = hosts[index], "\n".join(extra_keys)
    return f"""node_id = {index + 1}
data_directory = {json.dumps(data_directory)}
{extra_lines}

[authentication]
superuser_name = "admin"
superuser_password = "{password}"

[admin]
token = "{token}"

[tls]
ca_file = "ca.pem"
certificate_file = "{host}.pem"
private_key_file = "{host}.key"

[cluster]
name = "benchmark"
regions = {json.dumps(REGIONS)}
{format_key}{members}"""


def derive_secret(ca_directory: Path, purpose: str) -> str:
    """Machines that share the CA's key derive the same secret."""
    return hmac.digest((ca_directory / "ca.key").read_bytes(), purpose.encode(), "sha256").hex()[:32]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", nargs="+", help="the nodes' IPv4 addresses")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--data-directory", required=True, help="on each host")
    parser.add_argument("--binary", default="build/release/tidemark")
    parser.add_argument("--cql-port", type=int, default=9042, help="the next two ports are used too")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a top-level key in TOML")
    parser.add_argument("--initial-format", type=int, help="default: the newest; release 0.6 needs 5")
    parser.add_argument("--ca-directory", type=Path, help="has the ca.pem and ca.key to use; default: a new CA")
    arguments = parser.parse_args()

    output_directory: Path = arguments.output_directory
    output_directory.mkdir(mode=0o700, parents=True)
    if arguments.ca_directory:
        for name in ("ca.pem", "ca.key"):
            shutil.copy(arguments.ca_directory / name, output_directory)
    node_options = [f"--node={host}" for host in arguments.hosts]
    subprocess.run(
        [arguments.binary, "certificates", "--dir", output_directory, *node_options],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    password, token = derive_secret(output_directory, "password"), derive_secret(output_directory, "token")
    (output_directory / "credentials.sh").write_text(f"export CQL_PASSWORD={password} TIDEMARK_ADMIN_TOKEN={token}\n")
    (output_directory / "init.sh").write_text(f"""#!/bin/sh
directory=$(dirname "$0")
. "$directory/credentials.sh"
exec "${{1:-tidemark}}" init --admin https://{arguments.hosts[0]}:{arguments.cql_port + 2} --ca-file "$directory/ca.pem"
""")
    (output_directory / "init.sh").chmod(0o700)
    for index, host in enumerate(arguments.hosts):
        config = format_config(
            arguments.hosts,
            index,
            data_directory=arguments.data_directory,
            cql_port=arguments.cql_port,
            password=password,
            token=token,
            initial_format=arguments.initial_format,
            extra_keys=arguments.set,
        )
        (output_directory / f"{host}.toml").write_text(config)


if __name__ == "__main__":
    main()
