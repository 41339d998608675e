# `produce` read its own rejections without end

**Case.** `produce-reads-own-rejections-forever`, found by an independent, model-run test of the connectors.

**Symptom.** A repeated `produce SOURCE *.jsonl` also matched `rejected.jsonl`. Each of its lines was rejected, appended and read again: 20 MiB in 10 s.

**Cause.** The file was excluded only below a directory, on the wrong guess that whoever names it means it. A shell glob names it too.

**Fix.** The file of `--rejected` is never an input. The command says so if it was named.

**Cost.** To send a file that is called `rejected.jsonl`, pass another `--rejected`.

**Test.** `ProduceCommandTest.namedFileOfRejectionsIsNoInput`.
