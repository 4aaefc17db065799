# Workers
