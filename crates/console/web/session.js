// Who is signed in. The token lasts as long as the tab, and is sent only by our own code: another
// site has no cookie to ride on.

const TOKEN = "token";
const LAST_ACTIVE = "last active";
const LINK = "#token=";

/** The administrator who is signed in, as `/v1/whoami` describes them. */
export let me;

export function begin(administrator) {
  me = administrator;
}

export const token = () => sessionStorage.getItem(TOKEN);

export function keepToken(token) {
  sessionStorage.setItem(TOKEN, token);
  noteActivity();
}

export function forgetToken() {
  sessionStorage.removeItem(TOKEN);
  sessionStorage.removeItem(LAST_ACTIVE);
}

// Stored, and by the wall clock, so that neither a reload nor a laptop's sleep stops the count.
export const noteActivity = () => sessionStorage.setItem(LAST_ACTIVE, Date.now());
export const idleMs = () => Math.abs(Date.now() - sessionStorage.getItem(LAST_ACTIVE));

/** Moves the token of a sign-in link out of the address bar, and says whether there was one. */
export function takeTokenFromLink() {
  if (!location.hash.startsWith(LINK)) return false;
  keepToken(location.hash.slice(LINK.length));
  history.replaceState(null, "", location.pathname);
  return true;
}

export function useToken(token) {
  keepToken(token);
  location.reload();
}

/** Unlike signing out, this keeps a write that is on its way, to be resumed afterwards. */
export function signInAgain() {
  forgetToken();
  location.reload();
}

export function signOut() {
  sessionStorage.clear();
  location.reload();
}

// These only spare people a button that cannot work. The nodes judge every request.
export const mayChangeAll = () => me.rights.change;
export const mayGrant = (rights = me.rights) => rights.change || rights.change_under.length > 0;
export const ownsStores = (rights = me.rights) => Boolean(rights.own_stores);
/** Such an owner is shown nothing but their stores. */
export const isConfined = () => ownsStores() && !me.rights.read;
export const mayWriteTuples = () =>
  me.rights.change ||
  ownsStores() ||
  me.rights.change_under.some((scope) => scope.startsWith("tuples:"));
