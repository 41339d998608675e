# Arguments that meant something other than what was typed

Independent model-run tests found five cases.

| Case | Cause | Fix |
|---|---|---|
| `get-misses-non-ascii-key`, `seal-closes-wrong-non-ascii-key`, `revoke-misses-non-ascii-name` | Without a UTF-8 locale, the JVM replaces each other byte of an argument by U+FFFD. The commands then succeeded for another key or name | The launcher sets `LC_ALL=C.UTF-8`. `ArgumentChecks` refuses U+FFFD, which covers other launchers, a missing locale, and bytes that are not UTF-8 |
| `empty-sink-list-grants-every-sink` | picocli splits `,` into an empty list, which is also the value of an absent option. `cluster stop --node ,` selected every node in the same way | `ArgumentChecks` refuses every list that is given and empty |
| `unescaped-key-answers-null` | Netty gives one character for each byte of the request line, and `URLDecoder` kept those and replaced invalid UTF-8 | `PercentEncoding` collects the bytes of a segment or parameter, and decodes them strictly |

**Cost.** A command cannot name a key that really contains U+FFFD, or a file whose name is not UTF-8. HTTP can name that key.

**Tests.** `ArgumentChecksTest`, `PercentEncodingTest`, and a step of `bin/test-package` for the launcher.
