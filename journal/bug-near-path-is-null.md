# A column or key close to a `path` was saved as null

Found by an independent model-run test. Cases: `csv-column-near-path-is-null`, `half-flattened-path-saves-null`.

**Symptom.** With `path: billing.country`, the column `Billing.Country` gave null in every row. So did `{"card": {"payment.amount": 5}}` for `card.payment.amount`.

**Cause.** CSV compared a path only exactly, and looked only for misspellings of names. JSON knew only the nested and the wholly joined form. The test for misspellings removed punctuation from one of its two names.

**Fix.** `ColumnNames` matches paths by the rule for names, and ranks an exact path, a similar path and a name. `JsonMembers` accepts any consecutive keys of a path as one key. A name that differs from a path only in punctuation is a misspelling.

**Not changed.** A path that occurs deeper in a record, such as `refund.card.id` for `card.id`, is no misspelling: the manual says that such a field is null, and a pipeline would have no way to accept the record.

**Cost.** Input with such a misspelling is now refused. A path of n keys has about n²/2 entries.

**Test.** `FieldPathTest`.
