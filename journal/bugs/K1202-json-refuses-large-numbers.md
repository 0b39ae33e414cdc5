# K1202: JSON input refuses a varint or decimal above 1.8e308

- **State:** fixed
- **Found by:** a tester (a model)
- **Test:** `ValueTest.JsonNumbersMayExceedTheRangeOfADouble`

## Symptom

`INSERT JSON` answered "syntax error" to a 2,048-bit `varint` that `SELECT JSON` had returned.

## Cause

The JSON parser converts each such number to a `double`, and stops at an overflow, although only the text is used.

## Fix

After an overflow, the document is parsed again with placeholders for those numbers. A `long double` would only have moved the limit to 4,932 digits.
