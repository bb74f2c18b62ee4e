# The CLI read `010` as 8, and split `[a,b]`

Found by independent, model-run tests of the operator's tools and of the clients. `drain --rack 010` drained rack 8 and exited with 0. A guest's
argument `[1,2,3]` arrived as three arguments, and `[]` as none.

Both are conversions of CLI11 that it has no switch for: `strtoull` with base 0, and a list syntax in every option that takes several values.
`ParseLiteralArguments` now adds a transform to every option of the tree, so a later option is covered too. An integer must be decimal digits.
An argument that ends with `]` gets a NUL, which no argument can contain, while CLI11 parses it.

Cost: `0x10` is refused with exit status 2.

Test: `test_rack_with_a_leading_zero_is_decimal`.
