# A size with a decimal comma is multiplied

A second operator tester, a model, found that `disk-quota: 1,5GB` gave 15 GB. The library that parses sizes drops commas. `1,500GB` is ambiguous, so every size with
a comma is now refused, and a configuration with a thousands separator must be edited before the upgrade. `TestSizeWithACommaIsRefused` shows it.
