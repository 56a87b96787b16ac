# An import accepted a stored camera's URL that has a password parameter

**Found by** the clients tester, a model. A copied row recorded one view twice.

**Cause.** The file's URL was compared with the API's, in which the password is redacted.

**Fix.** Both are compared without the values of password parameters. Redacting the file's URL as the API does would have refused distinct cameras whose channel is in a token, or follows the password without an `&`.
Such URLs are still compared only within the file, which the manual says.

**Test.** `TestImportComparesURLsWithoutTheirPasswordParameters` fails without the fix.
