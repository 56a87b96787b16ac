# A node ignored everything after a `---` line of its configuration

- **Found by** the clients tester, a model: a record node became ready without the `failure-domain` that followed the line.
- **Cause.** The decoder read one document and never checked for another. `simulate --camera-file` did the same, and a repeated `join` rewrote the file without the rest.
- **Fix.** A later document with content is an error that names its line. An empty one is still accepted.
- **Cost.** A node with such a file does not start until the line is removed.
- **Test.** `TestConfigFileWithASecondDocumentIsRefused`.
