# A repeated `--param` kept its last value

- **Found by** a model that did not write the code, as a lead. `--param source=1 --param source=2` searched from 2.
- **Cause.** picocli overwrites the entry of a map.
- **Fix.** `--param` uses the parser of `--input-option`, which refuses two values.
- **Test.** `CommandLineTest`.
- **Cost.** A script cannot override a parameter by appending it.
