"""Shows that an error prints the password of a URL that was put in the wrong setting, if that
begins with a digit and has a space. With --control the password has no space.
"""

from rigs.founders import CONTROL, PORT, main


def play(rig):
    password, shown, tries = "1SECRET" if CONTROL else "1 SECRET", 0, 0
    for url in (
        f"HTTP://me:{password}@127.0.0.1:{PORT}",
        f"http://me:{password}{'' if CONTROL else ' words'}@127.0.0.1:{PORT}",
    ):
        for line, flags in (
            (f'threads = "{url}"', ()),
            (f"anchor = {url}", ()),
            (f'genesis = "{url}"', ()),
            ("", ("--threads", url)),
            ("", ("--config", url)),
        ):
            open(rig.path("ash", "validator.toml"), "w").write(line + "\n")
            text = rig.attempt("ash", "init", *flags)[1]
            tries += 1
            if "SECRET" in text:
                shown += 1
                print(line or flags, "->", text[:200])
    return shown, f"{shown} of {tries} errors showed the password"


main(play)
