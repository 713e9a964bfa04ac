# An imputer's code for null was served as a value

**Found by** a tester (a model).

**How it showed.** With `SimpleImputer(missing_values=999999999, add_indicator=True)`, 76 of 4,000 scores differed, such as 1.0 for 0.54.

**Cause.** The row was rounded to 32 bits, and the code was not.

**Fix.** Such a model transforms in doubles, as one with large categories does.

**Test.** `test_a_code_for_null_that_32_bits_round_is_imputed`.
