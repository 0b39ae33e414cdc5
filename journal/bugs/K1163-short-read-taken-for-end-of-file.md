# K1163: A short read is taken for the end of the file

- **State:** fixed
- **Found by:** a tester (a model), from the code
- **Test:** `test_short_read_before_transient_error_is_not_taken_for_damage` in `tests/fault/test_small_files.py`

## Symptom

After one transient read error in the second page of the `MANIFEST`, the node reported it as damaged and overwrote it with its mirror.

## Cause

Linux returns the bytes before a failing page, and the error only from the next read. `PosixFile::read_at` stopped at the first. The fault injector failed whole calls, which hid this.

## Fix

`read_at` continues until the buffer is full or the file's size is reached. The injector's bad block now shortens a buffered read. The reader of table files already looped.

## Cost

One `fstat` for a read that passes the end of its file.
