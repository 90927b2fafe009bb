# A deleted administrator's token worked again once a newcomer had her name

State: mended.

**How it showed.** Independent testing of a1a4c50e found it. Her user got other capitals or a new `externalId`, and was later deleted. When the provider gave the old name to somebody new, her token could grant again.

**Cause.** Which user an administrator was got worked out from her name at each request.

**Fix.** She is tied to the id of the first user who has her name, at her appointment or when that user comes. She is locked out once that user is deleted, and while another has the name, who could otherwise sign in as her. The first entry after an upgrade ties the existing administrators, and keeps out those who were locked out as unidentified. A 409 for the newcomer was the other option, but a user whom the directory lacks cannot be deactivated.

**Test.** `the_next_holder_of_a_name_revives_no_administrator`, its twin for the last release, and `nobody_signs_in_as_an_administrator_whose_name_she_has_taken_over`, in the state.

**Cost.** A request that gives a user a new name or `externalId` compares that with every administrator's name.
