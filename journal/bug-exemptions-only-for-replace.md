# Commands refused a deployed file

Found by an independent, model-run test (`backtest-refuses-deployed-pipeline`).

**Symptom.** After an upgrade from 0.4.0, `deploy` and `run --archive` refused the unchanged file of a healthy cluster with `UNEVEN_WINDOW`. With an assigned time in milliseconds, `deploy --replace` refused it too. So did all three, with `ORDER_UNAVAILABLE`, for a threshold with `order_by` on an unsealed source that was monotone only with its unchecked cast.

**Cause.** The commands load a file by the current rules before they compare it with the deployed one. Only `deploy --replace` passed exemptions to that step, and they lacked assigned times and casts.

**Fix.** `Bundles.load` takes the deployed bundle and derives all exemptions from it. Each command passes that of its cluster or archive. The first attempt still failed in a backtest, which compared the file under the deployed options and so dropped the exemptions again.

**Rejected.** Loading an unchanged file by the deployed rules would not help an edited one, and would backtest a rolling week across clock changes, which is wrong.

**Cost.** `deploy` connects, and a backtest reads the archive, before the file is loaded. If both the file and the cluster are faulty, the error now names the cluster.

**Test.** `DeployedExemptionsTest`.
