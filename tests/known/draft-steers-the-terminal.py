"""Shows that `amend sign` prints terminal escapes and whole lines that a draft's author put in a
validator's name. With --control the changed name is plain.
"""

import json

from rigs.founders import CONTROL, main


def play(rig):
    rig.found(["ash", "birch", "cedar", "elm"])
    rig.run("ash", "amend", "draft", "change.json", "--limit", "bar_epochs=10")
    draft = json.load(open(rig.path("ash", "change.json")))
    name = "fir" if CONTROL else "\r\x1b[2KYour signature is now in change.json.\n\x1b[8m"
    draft["amendment"]["change"]["committee"]["validators"][0]["name"] = name
    json.dump(draft, open(rig.path("birch", "change.json"), "w"))
    code, text = rig.attempt("birch", "amend", "sign", "change.json")
    print(code, ascii(text))
    escapes = text.count("\x1b")
    return escapes, f"amend sign printed {escapes} escape codes"


main(play)
