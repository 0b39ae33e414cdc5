"""Sample CQL values and statements with their expected results."""

import uuid
from datetime import datetime
from decimal import Decimal
from typing import Any

from cassandra.util import Date, Time, uuid_from_time

# (statement, its result in Cassandra 5.0.9 for the list [1, 2, 3, 4])
LIST_STATEMENTS = [
    ("DELETE l[0], l[1] FROM t", [2, 4]),
    ("UPDATE t SET l = l + [5], l = l - [5, 1]", [2, 3, 4]),
    ("UPDATE t SET l = [7, 8] + l, l[1] = 9, l[2] = 0", [7, 9, 0, 2, 3, 4]),
    ("UPDATE t SET l[1] = 9, l[1] = 8, l[2] = 7, l = l - [7, 8]", [1, 9, 4]),
    ("UPDATE t SET l = l + [6], l[4] = 5, l[0] = null, l[0] = 9", [9, 3, 4, 6]),
]

# Per type: (literal, value) in ascending order.
ORDERED_VALUES: dict[str, list[tuple[str, Any]]] = {
    "ascii": [("'a'", "a"), ("'it''s'", "it's")],
    "bigint": [("-9223372036854775808", -(2**63)), ("1", 1)],
    "blob": [("0x00", b"\0"), ("0x00FF", b"\0\xff"), ("0xff", b"\xff")],
    "boolean": [("false", False), ("TRUE", True)],
    "date": [("'1969-12-31'", Date(-1)), ("'2024-02-29'", Date("2024-02-29"))],
    "decimal": [("-1000", Decimal(-1000)), ("0.25", Decimal("0.25")), ("100", Decimal(100))],
    "double": [("-Infinity", float("-inf")), ("-0.5", -0.5), ("1e100", 1e100)],
    "float": [("-2", -2.0), ("0.5", 0.5)],
    "inet": [("'::1'", "::1"), ("'10.0.0.1'", "10.0.0.1")],
    "int": [("-1", -1), ("2147483647", 2**31 - 1)],
    "smallint": [("-32768", -32768), ("256", 256)],
    "text": [("$$a'b$$", "a'b"), ("'z'", "z"), ("'é'", "é")],
    "time": [("1", Time(1)), ("'12:00:00.5'", Time("12:00:00.5"))],
    "timestamp": [("-1000", datetime(1969, 12, 31, 23, 59, 59)), ("'2020-01-01 01:00+0100'", datetime(2020, 1, 1))],
    "timeuuid": [(str(value), value) for value in (uuid_from_time(1.0, 1, 1), uuid_from_time(1e9, 0, 0))],
    "tinyint": [("-128", -128), ("127", 127)],
    "uuid": [(str(value), value) for value in (uuid_from_time(1.0, 1, 1), uuid.UUID(int=1, version=4))],
    "varint": [("-129", -129), ("0", 0), (str(10**30), 10**30)],
    "frozen<list<int>>": [("[-1, 5]", [-1, 5]), ("[1]", [1])],
    "tuple<int, text>": [("(1, null)", (1, None)), ("(1, 'a')", (1, "a"))],
}
