// Who is signed in. The token lasts as long as the tab, and is sent only by our own code: another
// site has no cookie to ride on.

const TOKEN = "token";
const LINK = "#token=";

/** The administrator who is signed in, as `/v1/whoami` describes them. */
export let me;

export function begin(administrator) {
  me = administrator;
}

export const token = () => sessionStorage.getItem(TOKEN);
export const forgetToken = () => sessionStorage.removeItem(TOKEN);

/** Moves the token of a sign-in link out of the address bar, and says whether there was one. */
export function takeTokenFromLink() {
  if (!location.hash.startsWith(LINK)) return false;
  sessionStorage.setItem(TOKEN, location.hash.slice(LINK.length));
  history.replaceState(null, "", location.pathname);
  return true;
}

export function useToken(token) {
  sessionStorage.setItem(TOKEN, token);
  location.reload();
}

export function signOut() {
  sessionStorage.clear();
  location.reload();
}

// These only spare people a button that cannot work. The nodes judge every request.
export const maySuspend = () => me.rights.change;
export const mayGrant = (rights = me.rights) => rights.change || rights.change_under.length > 0;
