import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


def check(*files):
    command = [sys.executable, ROOT / "scripts/check_wall_clocks", *files]
    result = subprocess.run(command, capture_output=True, text=True)
    return result.returncode, result.stderr


def test_the_pipeline_reads_wall_clocks_only_for_the_allowed_uses():
    files = list((ROOT / "src/pipeline").rglob("*.[ch]pp"))
    assert files
    assert check(*files) == (0, "")


@pytest.mark.parametrize(
    "clock",
    ["env_.wall_ns()", "system_ns()", "std::chrono::system_clock::now()", "std::time(nullptr)"],
)
def test_a_wall_clock_is_refused_and_its_line_is_named(tmp_path, clock):
    file = tmp_path / "role.cpp"
    file.write_text(f"// {clock}\nconst auto label = label_ns(env_);\nconst auto now = {clock};\n")
    status, said = check(file)
    assert status == 1
    assert said.startswith(f"{file}:3 reads a wall clock")
    assert len(said.splitlines()) == 1
