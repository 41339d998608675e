# A stack overflow in a callback made replicas diverge

Cases: `stack-overflow-diverges`. Found by independent, model-run tests of the engine and the workers.

## How it showed

A deterministic component matched a regular expression against long memos. All three replicas stopped with different output.

## Cause

The depth at which a stack overflows depends on which methods the JVM has compiled. The overflow was an ordinary failure, so one replica emitted an error row where another emitted the result.

## Fix

Under rule version 3, a `StackOverflowError` makes a poison record, as do that error and an `OutOfMemoryError` anywhere among the causes of an exception.

## Rejected, failed and left open

A larger stack only moves the limit. Deployments of earlier rule versions keep the error row until they are replaced, because they may have committed one. A component that catches the error itself is not deterministic, and cannot be helped.

## Cost

An endless recursion now stops its shard until the record is skipped or the jar corrected. It used to go to `errors`.

## Test

`CallbackLimitsTest`, the cases `stack` and `wrapped`.

**Changed test.** `FaultyComponentTest` expected an error row for an endless recursion. It now expects the stop, and an error row for another `Error`.
