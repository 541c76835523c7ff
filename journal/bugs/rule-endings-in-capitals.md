# `.SRL` was read as Notation3

Found by the review of 0.4: `rules-ending-in-capitals-read-as-n3`. `RuleFile::is_upper` compared the ending with its case, and now ignores that. Test: `an_ending_counts_in_any_case`.
