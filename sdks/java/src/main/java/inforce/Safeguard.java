package inforce;

import com.google.gson.annotations.SerializedName;

/** A likely mistake. A write that is refused for one has its name, in lower case, as the reason. */
public enum Safeguard {
  /** Locking out a name that nothing mentions. */
  @SerializedName("unknown_subject")
  UNKNOWN_SUBJECT,
  /** Lifting a lock-out as a side effect. */
  @SerializedName("lifts_lockout")
  LIFTS_LOCKOUT
}
