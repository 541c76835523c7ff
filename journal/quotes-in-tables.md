# Quotes in tables: read exactly, or refuse

**The problem.** The `csv` crate never refuses. After a closing quote it appends what follows, and an open quote takes rows until the next one. A review of 0.6 showed Spark's default CSV losing rows with status 0, and so did tables that never quote.

| option | |
|---|---|
| Recognise Spark's `\"`, and set the library's escape | `"C:\dir\"` is valid RFC 4180, so this is a guess, and a wrong one loses rows again. |
| Turn quoting off for tabs and `\|` | Excel and pandas do quote there. |
| Write each record again, and compare it with its bytes | The library does not give a record's bytes. |
| **Follow the quotes in a reader beneath the library** | Chosen. It has three states, and skips from quote to quote with `memchr`. It also replaces the sentinel that was read after each file to find an open quote. |

A table that never quotes can still be valid RFC 4180: `"cannot sleep` in one row and `5'9"` in a later one. The first idea was to refuse a field whose lines each have the width of a row.
But `1,"Main St⏎London, UK"` is just that, and an ordinary file of Excel's. So the test is on the whole file: it is refused only if *every* line would be a row without quoting, and the header is not quoted. Then both readings are tables, and nothing tells them apart.
One needed quote anywhere else settles it. That verdict comes at the end of the file, which is in time, since nothing is saved before.

**What stays.** In a table that never quotes, a value that both begins and ends with a quote loses them. Spark doubles a backslash within a quoted value, and that stays doubled. Each is valid RFC 4180, with the same rows.

**Test.** `tables/tests/tables/dialects.rs` writes 1,500 random tables in four dialects. Each gives its own values, or a refusal with a line.
