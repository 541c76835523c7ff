"""Finds words in a node's files, however they are packed. Taken from the fault suite."""

import ctypes
import re
from contextlib import suppress

import packed_terms

ZSTD_MAGIC = re.compile(re.escape(b"\x28\xb5\x2f\xfd"))
SYMBOL_TABLE = re.compile(rb"FSST(.{%d})" % (255 * 9), re.DOTALL)
UNPACKED_BYTES_MAX = 64 << 20


def expand_symbols(stored):
    """For each table of symbols in a segment, all that follows it up to the next, read as the codes of those symbols."""
    _, *parts = SYMBOL_TABLE.split(stored)
    for table, codes in zip(parts[::2], parts[1::2], strict=False):
        symbols = [table[at + 1 : at + 1 + table[at]] for at in range(0, len(table), 9)]
        yield re.sub(rb"\xff(.?)|.", lambda it: symbols[it[0][0]] if it[1] is None else it[1], codes, flags=re.DOTALL)  # noqa: B023


def files_with(folder, words):
    """The files that hold any of `words`, each with the first of those: as they are, in symbols, in packed terms, or in a compressed frame that begins anywhere in them."""
    zstd, unpacked = ctypes.CDLL("libzstd.so.1"), ctypes.create_string_buffer(UNPACKED_BYTES_MAX)
    zstd.ZSTD_findFrameCompressedSize.restype = zstd.ZSTD_decompress.restype = ctypes.c_ssize_t

    def decompress(frames):
        size = zstd.ZSTD_decompress(unpacked, ctypes.c_size_t(len(unpacked)), frames, ctypes.c_size_t(len(frames)))
        return ctypes.string_at(unpacked, max(size, 0))

    def texts(stored):
        yield stored
        yield from expand_symbols(stored)
        yield b"\n".join(packed_terms.of_dictionaries(stored))
        # A pack has many chunks, one after another.
        for chunk in re.split(b"(?=TSCH)", stored):
            yield b"\n".join(packed_terms.of_chunk(chunk, decompress))
        for frame in (stored[magic.start() :] for magic in ZSTD_MAGIC.finditer(stored)):
            size = zstd.ZSTD_findFrameCompressedSize(frame, ctypes.c_size_t(len(frame)))
            if size > 0:
                yield decompress(frame[:size])

    found, sought = [], re.compile("|".join(words).encode())
    for path in folder.rglob("*"):
        with suppress(FileNotFoundError, IsADirectoryError):
            if hit := next(filter(None, map(sought.search, texts(path.read_bytes()))), None):
                found.append(f"{path}: {hit[0].decode()}")
    return found
