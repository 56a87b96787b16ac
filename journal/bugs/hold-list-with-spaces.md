# `hold add "a, b"` got 404

The API tester, a model, noticed that `export` accepts that list. `hold add` split it only at commas, and asked for camera " b".
It now omits spaces and empty items, as the gateway does in a query. The CLI's evidence test holds such a list.
