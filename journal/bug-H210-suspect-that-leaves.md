# H210: a suspect that leaves gets no advice

`DescribeRollbacks` considered only excluded workers. A suspect that dies before the third result is never excluded, so its wrong commits had no alert.

It now also advises for an uncleared suspect whose opponents have all passed an audit in a stage of its disputes. Excluding the absent suspect
would change the protocol, and the audit compared another result than the disputed one. The sentence therefore says that the results differed,
not that they were wrong, and the alert no longer says "was excluded".

Limits, from reading the code: a healthy suspect that dies gets the advice too if its opponent's fault was transient. The advice ends if an audit
clears the suspect's name, and does not begin if an opponent also leaves before its audit.

`test_advice_names_a_suspect_that_died_before_the_third_result` failed before the fix.
