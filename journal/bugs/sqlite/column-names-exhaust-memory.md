# Column names were not charged

**Found by** a model tester of tenant isolation, and one of SQLite. 30 unread responses of 96 MB, each with only column names,
took a query node to 3 GiB on a budget of 1 GiB.

**Cause.** Only rows reserved space in a response. Error results were not charged either.

**Fix.** Results, cursors and `describe` reserve their columns before they write them. A complete response is charged for its
error results, and is replaced by `outcome_unknown` if they exceed the tenant's limit. A prepared statement keeps no copy of names
above 4 KiB. A limit on names would refuse a query for a long literal, which is its own name.

**Cost.** Two more passes over the columns in each execution.

**Test.** `count_column_names_in_the_response_limit` in the Hrana tests, and `charge_the_error_results_of_unread_responses`.
