# A lookup answered null for a timestamp key in its source's unit

Found by reading, and reproduced in the simulator.

**Symptom.** A Java producer sent 1767225600 in a field with `unit: s`, and `lookUpKey(1767225600L)` answered null. HTTP, Python and `get` refused such a number if it lay between 1990 and 2099 in another unit, and answered null for any other, such as a birth date in 1985.
`time_zone` gave no wrong answer: a key without an offset is refused. A seal's keys cannot be timestamps.

**Cause.** A sink's fields have no unit, so a number in a key is milliseconds.

**Fix.** If a source declares another `unit`, `SinkTable` refuses a number unless it is a time from 1990 to 2099 in milliseconds. All interfaces pass through that check.

**Rejected.** Reading the number in the source's unit needs the origin of each sink field, which a union or an expression does not have, and changes the answers of programs that pass milliseconds.
Refusing every number breaks those programs, since `getRecord` returns milliseconds. So a number of micro- or nanoseconds before 18 February 1970 can still be taken for milliseconds.

**Test.** `LookupKeyUnitTest`.
