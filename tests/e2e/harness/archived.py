"""The files in which archivers keep entries and their events."""

import contextlib
from dataclasses import dataclass
from pathlib import Path

HEADER_BYTES = 32
# In MessagePack, a pair whose first is an entry. The second is the place of the entry's body.
REFERENCE = b"\x92\x99"


def data_files(directory: Path, streams: str) -> list[Path]:
    """Chunks, and the files of pieces that they have taken over, in the folders that match."""
    return sorted(
        one for one in directory.glob(f"{streams}/*") if one.suffix in (".entries", ".pieces")
    )


def bytes_of(files: list[Path]) -> int:
    """A working archiver may have given some up since they were listed."""
    total = 0
    for file in files:
        with contextlib.suppress(FileNotFoundError):
            total += file.stat().st_size
    return total


def largest_of_each(archives: list[Path], stream: str) -> list[Path]:
    """For each archive that has the stream, the file with most of it."""
    found = (data_files(archive, f"streams/{stream}") for archive in archives)
    return [max(files, key=lambda one: one.stat().st_size) for files in found if files]


@dataclass(frozen=True)
class Stretch:
    """A record's payload in a chunk, or the body that it refers to in a file of pieces."""

    file: Path
    position: int
    length: int

    def damage(self) -> None:
        with self.file.open("r+b") as content:
            content.seek(self.position + self.length // 2)
            old = content.read(min(8, self.length // 2))
            content.seek(-len(old), 1)
            assert content.write(bytes(byte ^ 0xFF for byte in old)) > 0


def unpack(data: bytes, at: int) -> tuple[object, int]:
    """The MessagePack value at `at`, and where it ends. It knows only what entries are made of."""
    kind, at = data[at], at + 1
    if kind < 0x80 or kind in (0xC2, 0xC3):
        return kind, at
    width = {0xC4: 1, 0xC5: 2, 0xC6: 4, 0xCC: 1, 0xCD: 2, 0xCE: 4, 0xCF: 8, 0xDC: 2}.get(kind, 0)
    assert width or kind >> 4 == 9, f"unknown kind {kind:#x}"
    number, at = int.from_bytes(data[at : at + width], "big") if width else kind & 15, at + width
    if 0xC4 <= kind <= 0xC6:
        return data[at : at + number], at + number
    if 0xCC <= kind <= 0xCF:
        return number, at
    items = []
    for _ in range(number):
        item, at = unpack(data, at)
        items.append(item)
    return items, at


def stretches_of(chunk: Path) -> list[Stretch]:
    """Where the contents of each whole record of a chunk lie, in order."""
    content, found, at = chunk.read_bytes(), [], 0
    while (at := content.find(b"HVRD\x01\x00", at)) >= 0:
        start, length = at + HEADER_BYTES, int.from_bytes(content[at + 8 : at + 12], "little")
        if (at := start + length) > len(content):
            break
        if content.startswith(REFERENCE, start):
            (_, (position, length, _)), _ = unpack(content, start)
            found.append(Stretch(chunk.with_suffix(".pieces"), position, length))
        else:
            found.append(Stretch(chunk, start, length))
    return found


def middle_of(file: Path) -> int:
    """A place near the middle that counts. A file of pieces has some that nothing refers to."""
    if file.suffix == ".entries":
        return file.stat().st_size // 2
    bodies = [one for one in stretches_of(file.with_suffix(".entries")) if one.file == file]
    return bodies[len(bodies) // 2].position
