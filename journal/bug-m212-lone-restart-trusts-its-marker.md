# M212: a lone restart exits with 0 on its marker

It has the cause, the fix and the tests of [M400](bug-m400-remembered-result-of-the-end.md). An earlier fix only put the last line in the past tense.
`test_restarted_site_does_not_confirm_the_copy_of_an_absent_site` now requires status 5.
