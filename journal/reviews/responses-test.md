# Test of large responses and quorum counting

Model-made, by a tester that wrote none of the code.
