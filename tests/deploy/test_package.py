"""The Debian package, made from the program that the other tests use."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent


@pytest.fixture(scope="module")
def package(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("package")
    subprocess.run(
        [HERE / "../../deploy/package", os.environ["TIDEMARK"], folder],
        env=os.environ | {"DPKG_DEB_COMPRESSOR_TYPE": "none"},
        check=True,
    )
    (made,) = folder.iterdir()
    return made


def test_the_package_has_a_stripped_program_that_its_three_units_run(
    package: Path, tmp_path: Path
) -> None:
    subprocess.run(["dpkg-deb", "--extract", package, tmp_path], check=True)
    program = tmp_path / "usr/bin/tidemark"
    assert b".symtab" not in subprocess.check_output(["readelf", "--sections", program])
    commit = subprocess.check_output([program, "--version"], text=True).strip().split("+")[1]
    assert f".{commit}_" in package.name
    for role in "validator", "observer", "anchor":
        unit = tmp_path / f"lib/systemd/system/tidemark-{role}.service"
        assert f"\nExecStart=/usr/bin/tidemark {role}" in unit.read_text()


def test_the_installed_servers_join_a_network_and_a_purge_keeps_their_keys(
    package: Path, tmp_path: Path
) -> None:
    if not shutil.which("systemd-sysusers"):
        pytest.skip("the package depends on systemd, which this machine lacks")
    overlay = "mkdir a b && mount -nt overlay -o lowerdir=/etc,upperdir=a,workdir=b overlay /etc"
    if subprocess.run(["unshare", "--mount", "sh", "-c", overlay], cwd=tmp_path).returncode:
        pytest.skip("installing without a trace needs root, and overlay mounts")
    subprocess.run([HERE / "installed.sh", package], cwd=tmp_path, check=True, timeout=300)
