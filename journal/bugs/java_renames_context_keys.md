# Java stored a tuple's context under other keys

State: mended.

**How it showed.** An independent tester of clients wrote a block whose context held `record Place(String wardId)`. The store got `ward_id`, while a check with the same record sent `wardId`. So the block's condition was false, and the check allowed.

**Cause.** `Admin` writes its own requests in snake case, and Gson applied that to the caller's records and objects too. Checks used another Gson.

**Fix.** A condition is written by the Gson that writes a check's context.

**Test.** `test_java_names_a_records_fields_alike_in_a_tuple_and_in_a_check`, in the SDKs' `test_stores.py`.

**Cost.** Tuples that are stored keep their keys, so write such tuples again. If a condition reads `ward_id`, give the field `@SerializedName("ward_id")`.
