# 126. `space.load` loaded the header with `header=0`, and read another file past a link

- **Found by.** The tester of the Python client, and a tester who followed the others' leads.
- **How it showed.** The header became a job. `run/../library.csv` gave the file beside the link.
- **Cause.** The command read 0 as false, and `abspath` removes `..` without following links.
- **Fix.** `header` must be a bool, and the path is joined to the working folder as it is.
- **Test.** `test_the_header_is_not_given_as_in_pandas` and `test_a_path_goes_up_from_where_its_link_leads` in Python.
