"""Where on a replica's disk damage is aimed. Most of a young log's bytes are blank or left over, and damage there tests little."""

import random
from pathlib import Path

# A frame begins with the 8 bytes that end its file's name, a checksum of 4, and its body's size in 4.
HEADER_BYTES = 16


def frames(path: Path) -> list[range]:
    """Where each frame of one of the log's files lies."""
    contents, stamp = path.read_bytes(), bytes.fromhex(path.stem[-16:])
    found, at = [], 0
    while contents.startswith(stamp, at):
        found.append(range(at, at := at + HEADER_BYTES + int.from_bytes(contents[at + HEADER_BYTES - 4:at + HEADER_BYTES])))
    return found


def target(data: Path, among: str, chance: random.Random) -> tuple[Path, range]:
    """Returns a file and the bytes of it to choose from. among is a pattern of names, "log" for the newest file's frames, or "tail" for the last."""
    if among in ("log", "tail"):
        for path in sorted(data.glob("log/*.log"), reverse=True):
            if written := frames(path):
                return path, written[-1] if among == "tail" else range(written[-1].stop)
        raise RuntimeError(f"found no frame in {data}/log: has its format changed?")
    files = [p for p in data.rglob(among)
             if p.is_file() and p.stat().st_size and not any(part.startswith("damaged") for part in p.parts)
             and p.parent.name != "builds"]  # Those are damaged as well, so that they don't lower the others' odds.
    folder = chance.choice(sorted({p.parent for p in files}))
    path = chance.choice([p for p in files if p.parent == folder])
    return path, range(len(path.read_bytes().rstrip(b"\0")) or 1)
