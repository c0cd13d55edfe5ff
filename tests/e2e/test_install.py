"""Installed copies, used from outside the checkout."""

import shutil
import subprocess
import sys

import pytest
from harness import PROGRAM, ROOT

BUILD = PROGRAM.parent


def sh(*command, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout[-3000:] + done.stderr[-3000:]
    return done.stdout


def runs_the_main_job(start_cluster, prefix):
    example = (prefix / "share/halvard/examples/small.toml").read_text()
    cluster = start_cluster(text=example, program=prefix / "bin/halvard")
    cluster.check_run(1, cluster.generate(1))
    assert cluster.fetch("/") == (prefix / "share/halvard/web/index.html").read_bytes()
    return cluster


def test_cmake_installs_the_program_and_the_source_library(start_cluster, tmp_path):
    prefix = tmp_path / "a prefix"
    sh("cmake", "--install", BUILD, "--prefix", prefix, "--strip")
    cluster = runs_the_main_job(start_cluster, prefix)

    project = shutil.copytree(ROOT / "tests/e2e/consumer", tmp_path / "consumer")
    sh("cmake", "-S", project, "-B", project / "build", "-GNinja", f"-DCMAKE_PREFIX_PATH={prefix}")
    sh("cmake", "--build", project / "build")
    assert sh(project / "build/consumer", cluster.client_file) == "18\n"


def test_the_debian_package_holds_a_working_copy(start_cluster, tmp_path):
    sh("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", tmp_path)
    (package,) = tmp_path.glob("halvard_*.deb")
    depends = sh("dpkg-deb", "--field", package, "Depends")
    assert "etcd-server" in depends
    assert "libssl3" in depends

    sh("dpkg-deb", "--extract", package, tmp_path / "root")
    prefix = tmp_path / "root/usr"
    assert (prefix / "lib/systemd/system/halvard.service").is_file()
    assert (prefix / "lib/systemd/system/halvard-bridge@.service").is_file()
    assert (prefix / "share/bash-completion/completions/halvard").is_file()
    for page in ("README.md", "CHANGELOG.md", "docs/operator.md"):
        assert (prefix / "share/doc/halvard" / page).is_file()
    runs_the_main_job(start_cluster, prefix)


@pytest.mark.parametrize("origin", ["wheel", "git"])
def test_the_python_package_installs(cluster, tmp_path, origin):
    sh(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", tmp_path / "venv")
    python = tmp_path / "venv/bin/python"
    offline = ["--no-index", "--no-build-isolation"]
    # A copy, so that this tests the files as they are now, and builds nothing in the checkout.
    copy = tmp_path / "halvard"
    shutil.copytree(ROOT / "python", copy / "python")
    if origin == "wheel":
        sh(python, "-m", "pip", "wheel", *offline, "--no-deps", "-w", tmp_path, copy / "python")
        (source,) = tmp_path.glob("halvard-*.whl")
    else:
        git = ["git", "-C", copy, "-c", "user.name=Test", "-c", "user.email=test@example.org"]
        for words in (["init"], ["add", "."], ["commit", "-m", "Copy"]):
            sh(*git, *words)
        source = f"git+{copy.as_uri()}#subdirectory=python"
    sh(python, "-m", "pip", "install", *offline, source)
    shutil.rmtree(copy)

    cluster.check_run(1, ledger := cluster.generate(1))
    script = (
        "import halvard; print(halvard.__file__, halvard.connect('small').run(1).exposure.events)"
    )
    place, events = sh(python, "-c", script, env=cluster.env, cwd=tmp_path).split()
    assert place.startswith(str(tmp_path / "venv"))
    assert int(events) == sum(line["events"] for line in ledger)


@pytest.mark.parametrize(
    ("typed", "offered"),
    [("rec", ["recount"]), ("bench qu", ["quiet"]), ("up x.toml --da", ["--data"])],
)
def test_bash_completes(typed, offered):
    script = (
        '. "$1"; shift; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _halvard "$1"; '
        'echo "${COMPREPLY[@]}"'
    )
    completion = ROOT / "packaging/completion.bash"
    assert sh("bash", "-c", script, "-", completion, PROGRAM, *typed.split()).split() == offered
