# Bug 1079: A result file that a spreadsheet has saved stops `pay`

Found by a model tester.

**How it showed.** With a byte order mark and CRLF in its result file, `pay` exited with 3: "it holds data that this command cannot reproduce".

**Cause.** The check that protects other files compared the header line as bytes.

**Fix.** It ignores a UTF-8 byte order mark and a carriage return. A file with other columns or separators is still not replaced.

**Test.** `testing/system/payments/test_result_file_saved_by_spreadsheet.py`.

**Cost** (counted). The check reads four more bytes.
