# An added service provider, or reordered parameters, changed the results of waiting records

Independent model-run tests found both. In each, a replacement compared less than a component can see.

| Change | Cause | Fix | Test |
|---|---|---|---|
| A further jar with the same `META-INF/services` file | `retainsCode` compared the first copy of each file, but `getResources` returns all | It compares every copy of a resource. An added class also counts if it replaces one of the runtime's libraries | `RuntimeLibrariesTest.furtherProviderOrLibraryChangesTheCode` |
| Two entries of `parameters` swapped | `Map.equals` ignores the order, which the class receives | Every comparison uses `Custom.describeParameters`, which keeps the order at every depth | `RecordVersionsTest.waitingRecordKeepsTheOrderOfItsParameters` |

A map whose `equals` respects the order would have needed no further change, but components receive that map, and it would break the contract of `Map`.
