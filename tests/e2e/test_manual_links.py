"""Every link between the project's pages leads to a file, and to a heading in it."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PAGES = sorted(
    [*ROOT.glob("*.md"), ROOT / "src/README.md", ROOT / "tests/independent/README.md"]
    + [page for folder in ("docs", "journal") for page in (ROOT / folder).rglob("*.md")]
)


def prose(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.S | re.M)


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), re.M)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def links(page: Path) -> list[tuple[Path, str]]:
    targets = re.findall(r"\]\(([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page)))
    parts = [target.partition("#") for target in targets if "://" not in target]
    return [((page.parent / path).resolve() if path else page, anchor) for path, _, anchor in parts]


def test_the_journals_index_has_every_decision() -> None:
    index = ROOT / "journal/README.md"
    listed = {target for target, _ in links(index)}
    assert set(index.parent.glob("*.md")) - listed == {index}


def test_every_link_leads_to_a_file_and_a_heading() -> None:
    found = [(page, target, anchor) for page in PAGES for target, anchor in links(page)]
    assert len(found) > 100
    broken = [
        f"{page.relative_to(ROOT)}: {target}#{anchor}"
        for page, target, anchor in found
        if not target.exists() or (anchor and anchor not in anchors(target))
    ]
    assert not broken, "\n".join(broken)
