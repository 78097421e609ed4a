# An export replaced a symbolic link or a special file

Status: fixed

Found by a model-run tester (operator's tools). It was a lead from reading the code, which the test confirmed: `-o` put a regular file in
the place of a link or a named pipe.

Cause: `replaceFile` renames a temporary file over its path.

Fix: it replaces the target of a link, and checks that target for keys and settings. It refuses everything else that is not a regular file.

Test: `TestExportKeepsLinksAndSpecialFiles`.
