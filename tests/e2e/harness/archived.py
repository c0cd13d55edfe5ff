"""The files in which archivers keep entries and their events."""

from pathlib import Path


def data_files(directory: Path, streams: str) -> list[Path]:
    """Chunks, and the files of pieces that they have taken over, in the folders that match."""
    return sorted(
        one for one in directory.glob(f"{streams}/*") if one.suffix in (".entries", ".pieces")
    )


def largest_of_each(archives: list[Path], stream: str) -> list[Path]:
    """For each archive that has the stream, the file with most of it."""
    found = (data_files(archive, f"streams/{stream}") for archive in archives)
    return [max(files, key=lambda one: one.stat().st_size) for files in found if files]
