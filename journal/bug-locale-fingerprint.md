# `produce` saved files again under another locale

Found by an independent, model-run test of the clients and connectors. Case: `produce-fingerprint-depends-on-locale`.

**Symptom.** A command that was repeated under `LC_ALL=C` saved every line twice, if the real path of its files was not ASCII.

**Cause.** The fingerprint hashed `Path.toString`, which decodes by the locale. Under `C`, every other byte becomes U+FFFD, so equal files named `Müller.csv` and `Möller.csv` also counted as one.

**Fix.** The path's bytes are taken from its URI. That alone would have made an upgraded command forget what an earlier release had sent under `C`. So the former hash is computed too, and replaced in the stored history.
An earlier release's input is therefore recognized as that release did it: under the same locale, or under any if it was sent under UTF-8.
Setting a locale in the launcher was rejected: no UTF-8 locale has the same name on all systems, and it would change the stored hashes.

**A second find.** An independent, model-run test of this fix showed that such a file of a directory could not be opened, because its name passed through a string. The first fix also decoded the bytes as UTF-8,
which made Latin-1 names equal. Regular files are now opened by their `Path`, and the bytes are hashed undecoded.

**Tests.** `InputLocaleTest`, `InputSelectionTest.inputOfAnEarlierReleaseIsFoundByItsAlias`.
