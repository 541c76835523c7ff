"""Puts together the terms that chunks and dictionaries hold in pieces, so that a search of a disk sees them.

It shares no code with tessera, and reads as far as the bytes make sense. crates/rdf/src/packing describes the records.
"""

import io
import itertools
import re
import struct
import uuid
from collections.abc import Callable, Iterator
from contextlib import suppress

ALPHABETS = [
    (2, b"ACGT"),
    (4, b"0123456789-.:+TZ"),
    (4, b"0123456789abcdef"),
    (5, b"ABCDEFGHIJKLMNOPQRSTUVWXYZ"),
    (5, b"0123456789ABCDEFGHJKMNPQRSTVWXYZ"),
    (6, b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"),
]
UUID, TEXT = 6, 7
LONG = 31
NONSENSE = (IndexError, KeyError, ValueError, struct.error)


def read_number(stream: io.BytesIO) -> int:
    number = 0
    for shift in range(0, 35, 7):
        byte = stream.read(1)[0]
        number |= (byte & 0x7F) << shift
        if byte < 0x80:
            break
    return number


def read_terms(frames: list[bytes], heads: io.BytesIO, codes: io.BytesIO, text: Callable[[int], bytes]) -> Iterator[bytes]:
    with suppress(*NONSENSE):
        while True:
            frame = frames[read_number(heads)] or b"\0"
            alphabet, letters = divmod(heads.read(1)[0], LONG + 1)
            letters += read_number(heads) if letters == LONG else 0
            if alphabet == TEXT:
                body = text(letters)
            elif alphabet == UUID:
                body = str(uuid.UUID(bytes=bytes((it >> 4 | it << 4) & 0xFF for it in codes.read(16)))).encode()
            else:
                bits, table = ALPHABETS[alphabet]
                packed = codes.read(-(-letters * bits // 8))
                word, letters = int.from_bytes(packed, "little"), min(letters, 8 * len(packed) // bits)
                body = bytes(table[(word >> place * bits) % (1 << bits)] for place in range(letters))
            yield frame[1 : 1 + frame[0]] + body + frame[1 + frame[0] :]


def of_chunk(stored: bytes, decompress: Callable[[bytes], bytes]) -> Iterator[bytes]:
    """The terms of a chunk of version 3, if `stored` is one."""
    if not stored.startswith(b"TSCH\3\0\0\0"):
        return
    rest, sections, frames = io.BytesIO(stored[16:]), dict[int, bytes](), []
    with suppress(*NONSENSE):
        while True:
            tag, coding = rest.read(2)
            read_number(rest)
            content = rest.read(read_number(rest))
            sections.setdefault(tag, decompress(content) if coding else content)
    listed, heads, codes, text = (io.BytesIO(sections.get(tag, b"")) for tag in range(4))
    with suppress(*NONSENSE):
        while True:
            frames.append(listed.read(read_number(listed)))
    yield from read_terms(frames, heads, codes, text.read)


def of_dictionaries(stored: bytes) -> Iterator[bytes]:
    """For each table of frames in a segment, the terms that follow it."""
    for table in re.finditer(b"FRAM", stored):
        with suppress(*NONSENSE):
            yield from of_table(io.BytesIO(stored[table.end() :]))


def of_table(rest: io.BytesIO) -> Iterator[bytes]:
    symbol_count, frame_count = struct.unpack("<2H", rest.read(4))
    symbols = [symbol[1 : 1 + symbol[0]] for symbol in (rest.read(9) for _ in range(symbol_count))]
    ends = struct.unpack(f"<{frame_count}H", rest.read(2 * frame_count))
    frames = [rest.read(end - start) for start, end in itertools.pairwise((0, *ends))]

    def text(length: int) -> bytes:
        codes = rest.read(length)
        return re.sub(rb"\xff(.?)|.", lambda it: symbols[it[0][0]] if it[1] is None else it[1], codes, flags=re.DOTALL)

    return read_terms(frames, rest, rest, text)
