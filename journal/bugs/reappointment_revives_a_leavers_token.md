# A leaver's token worked again once her administrator's name was appointed as somebody else

State: mended.

**How it showed.** An independent tester of the known issues had the provider delete Maria, who was the administrator `ward-office`, and then appointed that name as Omar. Maria's token granted a chart. The manual had warned of it.

**Cause.** A token belongs to a name. Her deletion only locked the name out, and the appointment ended that.

**Fix.** An appointment that ties the name to another user ends the tokens that it held or issued, as a dismissal does. So does one that declares it outside the directory while its user is locked out or deleted. An unidentified administrator keeps hers when somebody says who she is, since that names no other person.

**Test.** `an_administrators_tokens_end_when_her_name_is_appointed_as_somebody_else`.

**Cost.** A person whom the provider deletes and creates again is another user, and needs a new token.
