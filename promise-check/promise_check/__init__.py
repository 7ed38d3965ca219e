"""A second client of the relay, and a checker of its record, both written from the documents alone."""
