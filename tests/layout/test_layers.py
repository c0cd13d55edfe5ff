import subprocess
import sys
from pathlib import Path

import pytest

CHECK = Path(__file__).parents[2] / "scripts/check_layers"
SOUND = {
    "low/a.hpp": "#include <vector>",
    "high/one/b.hpp": '#include "low/a.hpp"',
    "high/two/c.hpp": '#include "high/one/b.hpp"',
    "high/three/d.hpp": '#include "high/two/c.hpp"',
}


def check(root, files):
    (root / "cmake").mkdir()
    (root / "cmake/layers.cmake").write_text("set(layers low high)")
    for name, text in files.items():
        path = root / "src" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    result = subprocess.run([sys.executable, CHECK, root], capture_output=True, text=True)
    return result.returncode, result.stderr


def test_includes_that_go_down_pass(tmp_path):
    assert check(tmp_path, SOUND) == (0, "")


@pytest.mark.parametrize(
    ("file", "include", "complaint"),
    [
        ("low/x.cpp", '"high/one/b.hpp"', "higher layer"),
        ("low/x.cpp", "<high/one/b.hpp>", "higher layer"),
        ("low/x.cpp", '"../high/one/b.hpp"', "higher layer"),
        ("high/one/x.cpp", '"high/three/d.hpp"', "circle"),
        ("stray/x.cpp", '"low/a.hpp"', "no layer"),
    ],
)
def test_a_wrong_include_fails_and_is_named(tmp_path, file, include, complaint):
    status, said = check(tmp_path, {**SOUND, file: f"#include {include}"})
    assert status == 1
    assert complaint in said
    assert f"src/{file}" in said
