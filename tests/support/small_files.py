"""The small files of a data directory. A node restores any one of them at its start."""

SMALL_FILE_PATTERNS = [
    "manifest.json",
    *(f"state/{name}" for name in ("cluster*", "node-id", "clock-ceiling", "stamp")),
    *(f"{part}/{name}" for part in ("log", "journal") for name in ("control-0", "stamp")),
    *(f"rows/{name}" for name in ("CURRENT", "IDENTITY", "FLUSHED", "CHECKPOINTS", "MANIFEST-*", "OPTIONS-*", "stamp")),
]
