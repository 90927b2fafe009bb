package inforce;

import com.google.gson.JsonObject;

/** An agent or a fake, which watches holds and revokes them. */
interface Keeper {
  /** Watches the hold from now on, or throws. */
  void keep(Hold hold, JsonObject request);

  /** Notes that the hold's session is over. It never blocks, and may be repeated. */
  void end(Hold hold);
}
