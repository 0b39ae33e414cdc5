"""Certificates, CAs and admin tokens over their lifetime."""

import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import time
from pathlib import Path

import pytest
from cassandra import InvalidRequest
from cassandra.protocol import ConfigurationException, SyntaxException

from support.cluster import BINARY, REQUEST_TIMEOUT_SECONDS, LocalCluster, Node, run_tidemark
from support.tls_cluster import HOSTS, TlsCluster, create_certificates, open_tls_cluster
from support.waiting import wait_until

OLD_TOKEN, NEW_TOKEN, READ_ONLY_TOKEN = (f"{name}-token-0123456789" for name in ("old", "new", "read"))
YEAR_SECONDS = 365 * 86400
RELOADED = "reloaded the certificates"


def issue_certificate(directory: Path, name: str, issuer: str, validity_seconds: int = YEAR_SECONDS) -> None:
    """Writes NAME.pem and NAME.key: for a node if `name` is an IP address, and for a CA otherwise."""
    extension = f"subjectAltName = IP:{name}" if name[0].isdigit() else "basicConstraints = critical,CA:TRUE"
    (directory / "index").write_text("")
    (directory / "openssl.conf").write_text(
        "[issuer]\ndatabase = index\nnew_certs_dir = .\nrand_serial = yes\ndefault_md = sha256\npolicy = policy\n"
        f"x509_extensions = extensions\n[policy]\ncommonName = supplied\n[extensions]\n{extension}\n"
    )
    end_date = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + validity_seconds))
    signer = "-selfsign" if issuer == name else f"-cert {issuer}.pem"
    for command in (
        f"req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name} -keyout {name}.key -out request",
        f"ca -batch -notext -config openssl.conf -name issuer {signer} -keyfile {issuer}.key -enddate {end_date}"
        f" -in request -out {name}.pem",
    ):
        subprocess.run(["openssl", *command.split()], cwd=directory, check=True, capture_output=True)


def read_served_certificates(cluster: TlsCluster, host: str) -> set[str]:
    return {ssl.get_server_certificate((host, cluster.cql_port + offset)) for offset in range(3)}


def set_tokens(node: Node, expected_text: str = RELOADED, **tokens: str) -> None:
    lines = [line for line in node.config_file.read_text().splitlines() if not line.startswith("admin.")]
    node.config_file.write_text("\n".join([*lines, *(f'admin.{key} = "{token}"' for key, token in tokens.items())]))
    previous_count = node.log_file.read_text().count(expected_text)
    assert node.pid
    os.kill(node.pid, signal.SIGHUP)
    wait_until(lambda: node.log_file.read_text().count(expected_text) > previous_count, "the node has reloaded")


def run_with_token(node: Node, token: str, *arguments: object) -> subprocess.CompletedProcess[str]:
    return run_tidemark(*arguments, "--admin", node.admin_url, admin_token=token, check=False)


def test_certificate_warns_expires_and_is_renewed_without_restart(tmp_path: Path) -> None:
    create_certificates(tmp_path)
    host = HOSTS["west"]
    certificate_file = tmp_path / f"{host}.pem"
    with open_tls_cluster(tmp_path) as cluster:
        original = certificate_file.read_text()
        certificate_file.write_text(original[:200])
        cluster.reload_node(host, "the reload failed and changed nothing")
        assert read_served_certificates(cluster, host) == {original}

        issue_certificate(tmp_path, host, "ca", validity_seconds=86400)
        cluster.reload_node(host, "the certificate expires soon")

        issue_certificate(tmp_path, host, "ca", validity_seconds=8)
        cluster.reload_node(host, "the certificate has expired")
        wait_until(lambda: "certificate has expired" in cluster.run_admin("status"), "the status names the cause")

        issue_certificate(tmp_path, host, "ca")
        cluster.reload_node(host, RELOADED)
        wait_until(lambda: "Healthy" in cluster.run_admin("status"), "the cluster is healthy")
        assert read_served_certificates(cluster, host) == {certificate_file.read_text()}


@pytest.mark.parametrize("ca_names", [["cluster"], ["root", "cluster"]])
def test_intermediate_ca_is_the_only_trust_anchor(tmp_path: Path, ca_names: list[str]) -> None:
    for name in ("root", "cluster", "sibling"):
        issue_certificate(tmp_path, name, "root")
    for host in HOSTS.values():
        issue_certificate(tmp_path, host, "cluster")
    issue_certificate(tmp_path, "127.0.0.4", "sibling")
    with open(tmp_path / "127.0.0.4.pem", "a") as chain, open(tmp_path / "sibling.pem") as issuer:
        shutil.copyfileobj(issuer, chain)
    (tmp_path / "ca.pem").write_text("".join((tmp_path / f"{name}.pem").read_text() for name in ca_names))

    with open_tls_cluster(tmp_path) as cluster:
        wait_until(lambda: "Healthy" in cluster.run_admin("status"), "the cluster is healthy")
        context = cluster.create_context()
        context.load_cert_chain(tmp_path / "127.0.0.4.pem", tmp_path / "127.0.0.4.key")
        with (
            socket.create_connection((HOSTS["east"], cluster.cql_port + 1), REQUEST_TIMEOUT_SECONDS) as connection,
            context.wrap_socket(connection, server_hostname=HOSTS["east"]) as tls_connection,
            pytest.raises(ssl.SSLError, match="unknown ca"),
        ):
            tls_connection.recv(1)


def test_token_rotates_node_by_node(new_cluster: LocalCluster) -> None:
    new_cluster.start(config={"admin.token": OLD_TOKEN})
    first, second, third = new_cluster.nodes
    set_tokens(second, token=NEW_TOKEN)
    set_tokens(third, token=NEW_TOKEN, alternate_token=OLD_TOKEN)
    set_tokens(first, "the reload failed", token="short")
    set_tokens(first, "removing [admin] needs a restart")
    for _ in range(2):
        for node, token in ((first, OLD_TOKEN), (second, NEW_TOKEN), (third, OLD_TOKEN), (third, NEW_TOKEN)):
            status = json.loads(run_with_token(node, token, "status", "--json").stdout)
            assert [member["state"] for member in status["nodes"]] == ["serving"] * 3
        assert "token is missing or wrong" in run_with_token(second, OLD_TOKEN, "status").stderr
        new_cluster.restart_nodes(1)
    new_cluster.verify_replicas()
    assert NEW_TOKEN not in new_cluster.format_logs(10_000)


def test_authenticated_local_cluster_protects_its_data(new_cluster: LocalCluster, tmp_path: Path) -> None:
    new_cluster.start(auth=True)
    node, backup = new_cluster.nodes[0], ("backup", "--dir", tmp_path / "backup")
    assert "token is missing or wrong" in run_with_token(node, "", *backup).stderr

    for member in new_cluster.nodes:
        set_tokens(member, token=str(new_cluster.admin_token), read_only_token=READ_ONLY_TOKEN)
    assert run_with_token(node, READ_ONLY_TOKEN, "status").returncode == 0
    for command in ((*backup, "--retry-seconds", 1), ("node", "remove", 2), ("upgrade", "finalize"), ("compact",)):
        assert "read-only token" in run_with_token(node, READ_ONLY_TOKEN, *command).stderr
    new_cluster.run_admin("backup", "--dir", tmp_path / "permitted")
    new_cluster.run_admin("upgrade", "finalize")

    events = [line for line in node.log_file.read_text().splitlines() if '"admin request"' in line]
    for path, status_code in (
        ("status", 401),
        ("members/change", 403),
        ("backup/schema", 200),
        ("upgrade/finalize", 200),
    ):
        assert any(f"path=/v1/{path} client=127." in line and f"status={status_code}" in line for line in events)


def test_wiped_node_rejoins_with_its_alternate_token(new_cluster: LocalCluster) -> None:
    """K1233."""
    new_cluster.start(loop_count=1, config={"admin.token": OLD_TOKEN})
    set_tokens(new_cluster.nodes[2], token=NEW_TOKEN, alternate_token=OLD_TOKEN)
    new_cluster.kill_nodes(2)
    new_cluster.wipe_disk(2)
    new_cluster.restart_nodes(2)
    new_cluster.wait_until_serving()


def test_waiting_node_uses_reloaded_ca_path(tmp_path: Path) -> None:
    """K1234."""
    create_certificates(tmp_path)
    issue_certificate(tmp_path, "other", "other")
    host = HOSTS["europe"]
    with open_tls_cluster(tmp_path) as cluster:
        cluster.processes[host].kill()
        cluster.processes[host].wait()
        shutil.rmtree(tmp_path / "data-3")
        # The node starts with a certificate of another CA, so it gets no record until the reload.
        issue_certificate(tmp_path, "127.0.0.4", "other")
        config_file = tmp_path / "3.toml"
        config = config_file.read_text()
        config_file.write_text(
            config.replace('"ca.pem"', '"other.pem"').replace(f'_file = "{host}.', '_file = "127.0.0.4.')
        )
        with (
            open(tmp_path / f"{host}.log", "wb") as log,
            subprocess.Popen([BINARY, "serve", "--config", config_file], stderr=log) as process,
        ):
            try:
                cluster.processes[host] = process
                cluster.wait_for_log(host, "no member has sent the cluster record")
                config_file.write_text(config)
                cluster.reload_node(host, RELOADED)
                wait_until(lambda: cluster.is_ready(host), "the node is ready", 60, (OSError,))
            finally:
                process.kill()


def test_refused_role_option_is_not_logged(new_cluster: LocalCluster) -> None:
    """K1235."""
    new_cluster.start(loop_count=1, auth=True)
    session = new_cluster.connect_node(0)
    option_texts = ("{'password': 'secret-value'}", "{'password': ['secret-value']}", "'secret-value'")
    for options in option_texts:
        with pytest.raises((InvalidRequest, ConfigurationException, SyntaxException)):
            session.execute(f"CREATE ROLE clerk WITH OPTIONS = {options}")
    log = new_cluster.nodes[0].log_file.read_text()
    assert log.count("CREATE ROLE") == len(option_texts)
    assert "secret-value" not in log
