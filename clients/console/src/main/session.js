// What a tab knows about its user. All of it is in sessionStorage, so signing out leaves nothing.
// A duplicated tab has a copy, and may be on another page or closed when the user signs out. So a
// session counts only while its random id is also in localStorage, which all tabs share.

const TOKEN = "furrow.token";
const ID = "furrow.session";

/** Fired on `window` when the session ends other than by the user's click; `detail` says why. */
export const SIGNED_OUT = "furrow-signed-out";

export const randomId = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

const sharedKey = () => `${ID}.${sessionStorage.getItem(ID)}`;

window.addEventListener("storage", () => {
  if (sessionStorage.getItem(TOKEN) !== null && !session.isOpen()) {
    session.expire("You signed out in another tab.");
  }
});

export const session = {
  token: () => (localStorage.getItem(sharedKey()) === null ? null : sessionStorage.getItem(TOKEN)),
  id: () => sessionStorage.getItem(ID),
  isOpen: () => session.token() !== null,

  /** @param {string} token one that the cluster has accepted */
  open(token) {
    sessionStorage.clear();
    sessionStorage.setItem(ID, randomId());
    localStorage.setItem(sharedKey(), "");
    sessionStorage.setItem(TOKEN, token);
  },

  /** @param {string} token */
  replaceToken: (token) => sessionStorage.setItem(TOKEN, token),

  /** Ends it in every copy of the tab. */
  close() {
    localStorage.removeItem(sharedKey());
    sessionStorage.clear();
  },

  /** @param {string} why */
  expire(why) {
    session.close();
    window.dispatchEvent(new CustomEvent(SIGNED_OUT, { detail: why }));
  },

  /**
   * @param {string} key
   * @param {Record<string, string>} state
   */
  keep(key, state) {
    if (session.isOpen()) {
      sessionStorage.setItem(`furrow.page.${key}`, JSON.stringify(state));
    }
  },

  /**
   * @param {string} key
   * @returns {Record<string, string>}
   */
  kept: (key) => JSON.parse(sessionStorage.getItem(`furrow.page.${key}`) ?? "{}"),
};
