# A replay that is dealt
