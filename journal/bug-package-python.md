# The archive lacked the Python package

Case: package-omits-python-client, from an independent model-run test.

The archive's manual says `pip install ./python`, but `bin/package` did not copy that directory. It does now, and `bin/test-package` imports the package from the archive.
