# A server that sends only binary outputs failed with `auto`

The client tester, a model, suspected it for Triton's FP16 outputs. It was shown with a fake server only.

- **Cause:** binary data was requested by output name, and no names are sent while the format is unknown.
- **Fix:** such a request has the binary extension's `binary_data_output` parameter.
- **Cost:** none.
- **Test:** the case "undeclared, only binary" of `TestEachFormatGetsItsInputAndFindsThePerson` fails without it.
